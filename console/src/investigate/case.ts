// A case is a set of people, not a label: a ring's label can change while the ring lives on.

import { useRef, useState } from "preact/hooks";
import { read } from "../api";
import { type Live, useLive } from "../live";
import { linkTo } from "../route";
import type { Community, Id, Profile, Stamp } from "../shapes";

/** The most that a gateway lists. */
const MEMBERS_MAX = 1024;

export interface Case {
  /** The community as it was when the case was opened. */
  opened: Community;
  /** The community that holds most of those members now. */
  now: Community & Stamp;
}

const ringOf = (id: Id) => read<Community>(`subscribers/${id}/ring`, { limit: MEMBERS_MAX });

export interface OpenCase extends Live<Case | undefined> {
  /** Who it was opened for. It changes only when another case is opened. */
  first: Id | null;
  /** Looks at someone in the drawing, who need not be a member, without leaving the case. */
  visit(id: Id): void;
  /** Leaves the case for that of the one who is being visited. It is there only if that one is no member. */
  leave?(): void;
}

/** Follows the case that `subscriber` is part of. Looking at another of its members does not open a new one. */
export function useCase(subscriber: Id | null): OpenCase {
  const origin = useRef({ subscriber, members: new Set<Id | null>() });
  const guests = useRef<(Id | null)[]>([]);
  const [, redraw] = useState({});
  const isGuest = !origin.current.members.has(subscriber) && guests.current.includes(subscriber);
  if (!origin.current.members.has(subscriber) && !isGuest) {
    origin.current = { subscriber, members: new Set([subscriber]) };
    guests.current = [];
  }
  const { subscriber: first, members } = origin.current;
  const live = useLive<Case | undefined>(first ?? "", async (last) => {
    if (first !== null) return last ? follow(last.opened, first) : open(first);
  });
  live.value?.now.members.forEach(({ id }) => members.add(id));
  const visit = (id: Id) => {
    // The last one stays a guest too, since the route hears of the next only a moment later.
    guests.current = [...guests.current.slice(-1), id];
    location.hash = linkTo(id);
  };
  const leave = () => {
    guests.current = [];
    redraw({});
  };
  return { ...live, first, visit, leave: isGuest ? leave : undefined };
}

async function open(subscriber: Id): Promise<Case> {
  const now = await ringOf(subscriber);
  return { opened: now, now };
}

async function follow(opened: Community, first: Id): Promise<Case> {
  const ids = opened.members.map(({ id }) => BigInt(id));
  const { subscribers } = await read<{ subscribers: Profile[] }>("lookup", {}, { ids });
  const sizes = new Map<Id, number>();
  for (const { community } of subscribers) sizes.set(community, (sizes.get(community) ?? 0) + 1);
  const [typical] = subscribers.toSorted((one, other) => sizes.get(other.community)! - sizes.get(one.community)!);
  return { opened, now: await ringOf(typical?.id ?? first) };
}
