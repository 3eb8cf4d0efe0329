// A case is a set of people, not a label: a ring's label can change while the ring lives on.

import { useRef } from "preact/hooks";
import { isMissing, read, subscriberPath } from "../api";
import { type Live, useLive } from "../live";
import type { Community, Id, Profile, Stamp } from "../shapes";

/** The most that a gateway lists. */
const MEMBERS_MAX = 1024;

export interface Case {
  /** The community as it was when the case was opened. */
  opened: Community & Stamp;
  /** The community that holds most of those members now. */
  now: Community & Stamp;
}

export const hasMember = ({ members }: Community, id: Id) => members.some((member) => member.id === id);

const ringOf = (id: Id) => read<Community>(subscriberPath(id, "ring"), { limit: MEMBERS_MAX });

/** Follows the case of a subscriber. Each arrival at one asks for its own community, whatever it was a member of. */
export function useCase(subscriber: Id | undefined, arrival: number): Live<Case | undefined> {
  const shown = useRef<Case>(undefined);
  const live = useLive<Case | undefined>(`${arrival} ${subscriber}`, async (last) => {
    if (subscriber) return last ? follow(last, subscriber) : open(subscriber, shown.current);
  });
  // Going from one member to another does not blank the drawing.
  const isStillApt = subscriber && shown.current && hasMember(shown.current.now, subscriber) && !isMissing(live.error);
  shown.current = live.value ?? (isStillApt ? shown.current : undefined);
  return { ...live, value: shown.current };
}

/** It stays the same case if most of its members are in this subscriber's community. */
async function open(subscriber: Id, shown?: Case): Promise<Case> {
  const now = await ringOf(subscriber);
  const present = new Set(now.members.map(({ id }) => id));
  const members = shown?.opened.members ?? [];
  const isSame = members.filter(({ id }) => present.has(id)).length > members.length / 2;
  return { opened: isSame ? shown!.opened : now, now };
}

/** A case ends once no community has most of its members, and the subscriber's own takes its place. */
async function follow({ opened }: Case, subscriber: Id): Promise<Case> {
  const [typical, size] = await largestPart(opened.members.map(({ id }) => id));
  return typical && size > opened.members.length / 2 ? { opened, now: await ringOf(typical.id) } : open(subscriber);
}

/** One of these numbers from the community that has most of them, and how many that has. */
export async function largestPart(ids: Id[]): Promise<[Profile | undefined, number]> {
  const { subscribers } = await read<{ subscribers: Profile[] }>("lookup", {}, { ids: ids.map(BigInt) });
  const sizes = new Map<Id, number>();
  for (const { community } of subscribers) sizes.set(community, (sizes.get(community) ?? 0) + 1);
  const most = Math.max(0, ...sizes.values());
  return [subscribers.find(({ community }) => sizes.get(community) === most), most];
}
