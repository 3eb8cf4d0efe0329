// A case is a set of people, not a label: a ring's label can change while the ring lives on.

import { useRef } from "preact/hooks";
import { read } from "../api";
import { type Live, useLive } from "../live";
import type { Community, Id, Profile, Stamp } from "../shapes";

/** More than this cannot be told apart in a drawing. */
const MEMBERS_MAX = 120;

export interface Case {
  /** The community as it was when the case was opened. */
  opened: Community;
  /** The community that holds most of those members now. */
  now: Community & Stamp;
}

const ringOf = (id: Id) => read<Community>(`subscribers/${id}/ring`, { limit: MEMBERS_MAX });

/** Follows the case that `subscriber` is part of. Looking at another of its members does not open a new one. */
export function useCase(subscriber: Id | null): Live<Case | undefined> {
  const origin = useRef({ subscriber, members: new Set<Id | null>() });
  if (!origin.current.members.has(subscriber)) origin.current = { subscriber, members: new Set([subscriber]) };
  const { subscriber: first, members } = origin.current;
  const live = useLive<Case | undefined>(first ?? "", async (last) => {
    if (first !== null) return last ? follow(last.opened, first) : open(first);
  });
  live.value?.now.members.forEach(({ id }) => members.add(id));
  return live;
}

async function open(subscriber: Id): Promise<Case> {
  const now = await ringOf(subscriber);
  return { opened: now, now };
}

async function follow(opened: Community, first: Id): Promise<Case> {
  const ids = opened.members.map(({ id }) => BigInt(id));
  const { subscribers } = await read<{ subscribers: Profile[] }>("lookup", {}, { ids });
  const fellows = (member: Profile) => subscribers.filter(({ community }) => community === member.community).length;
  const [typical] = subscribers.toSorted((one, other) => fellows(other) - fellows(one));
  return { opened, now: await ringOf(typical?.id ?? first) };
}
