// What a verdict rests on. A forget or an undo can take that away while the analyst makes up their mind.

import { read } from "../api";
import { toneOf } from "../parts";
import type { Id, Profile } from "../shapes";

/** Enough of a number's contacts to tell its owner from the next one. */
const CONTACTS_KEPT = 8;
/** And enough to find those again, among all that it has gained. */
export const CONTACTS_SEARCHED = 1024;

export interface Grounds {
  score: number;
  degree: number;
  /** Some of its contacts, if they have been read. */
  contacts?: Id[];
}

/** A number as the results have it now. */
export type Standing = Profile & Grounds;

/** Whether most of the contacts that were seen are gone. Only the lowest are read, and new ones may have displaced some. */
function isAnother({ contacts: before = [] }: Grounds, { contacts, degree }: Grounds): boolean {
  if (!contacts?.length) return false;
  const known = before.filter((it) => contacts.length === degree || BigInt(it) <= BigInt(contacts.at(-1)!));
  return 2 * known.filter((it) => contacts.includes(it)).length < known.length;
}

/** Scores move a little with every call nearby, so a fall counts only if contacts have gone or the colour changes. */
export function haveGone(seen: Grounds, now: Grounds | undefined): boolean {
  if (!now) return true;
  const hasFallen = now.score < seen.score && (now.degree < seen.degree || toneOf(now.score) !== toneOf(seen.score));
  return hasFallen || isAnother(seen, now);
}

/** It leaves out the numbers that have no calls. */
export async function standingsOf(ids: Id[], limit = CONTACTS_KEPT): Promise<Map<Id, Standing>> {
  if (ids.length === 0) return new Map();
  const body = { ids: ids.map(BigInt) };
  const near = await read<{ subscribers: { id: Id; degree: number; contacts: Id[] }[] }>(
    "neighbourhoods",
    { limit },
    body,
  );
  const profiles = new Map(
    (await read<{ subscribers: Profile[] }>("lookup", {}, body)).subscribers.map((it) => [it.id, it]),
  );
  return new Map(
    near.subscribers.flatMap(({ id, degree, contacts }) => {
      const profile = profiles.get(id);
      return profile ? [[id, { ...profile, degree, contacts }]] : [];
    }),
  );
}
