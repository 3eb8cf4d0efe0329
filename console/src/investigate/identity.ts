// A name under which to remember how a community was shown. Its label will not do, since that changes.

import type { Community, Id } from "../shapes";

const KNOWN_MAX = 100;

/** The members that each community had when it was last shown, oldest first. */
const known = new Map<number, Set<Id>>();
let count = 0;

/** That of an earlier community which has most of its members in common with this one, or else a new one. */
export function identityOf({ members }: Community): number {
  const isSame = (earlier: Set<Id>) =>
    members.filter(({ id }) => earlier.has(id)).length > Math.max(earlier.size, members.length) / 2;
  const identity = [...known].findLast(([, earlier]) => isSame(earlier))?.[0] ?? count++;
  known.delete(identity);
  known.set(identity, new Set(members.map(({ id }) => id)));
  if (known.size > KNOWN_MAX) known.delete(known.keys().next().value!);
  return identity;
}
