// What a drawing shows: the members, the contacts that were opened, and as many of their calls as can be told apart.

import type { Community, Contacts, Id, Profile } from "../../shapes";

/** More lines than this are a grey blot, and slow to move. */
const PAIRS_MAX = 1500;

export interface Person extends Profile {
  isMember: boolean;
  /** From 1 to 3. It is over 1 for a member with far more contacts in the ring than most have. */
  prominence: number;
}

/** The calls between two subscribers, both ways. */
export interface Pair {
  key: string;
  source: Id;
  target: Id;
  forth: number;
  back: number;
}

export interface Scene {
  people: Person[];
  pairs: Pair[];
  /** The pairs that are always drawn. Any other is drawn while one of its ends is selected. */
  backbone: Pair[];
}

export const callsOf = ({ forth, back }: Pair) => forth + back;

export function degreesIn(pairs: Pair[]): Map<Id, number> {
  const degrees = new Map<Id, number>();
  for (const { source, target } of pairs) {
    for (const id of [source, target]) degrees.set(id, (degrees.get(id) ?? 0) + 1);
  }
  return degrees;
}

export function sceneOf({ members, edges }: Community, opened: Map<Id, Contacts>): Scene {
  const pairs = new Map<string, Pair>();
  const note = (src: Id, dst: Id, calls: number) => {
    const [source, target] = src < dst ? [src, dst] : [dst, src];
    const key = `${source} ${target}`;
    if (!pairs.has(key)) pairs.set(key, { key, source, target, forth: 0, back: 0 });
    pairs.get(key)![src === source ? "forth" : "back"] = calls;
  };
  for (const { src, dst, weight } of edges) note(src, dst, weight);
  const among = [...pairs.values()];
  const degrees = degreesIn(among);
  const usual = Math.max(10, (2 * among.length) / members.length);
  const people = new Map<Id, Person>();
  for (const member of members) {
    const prominence = Math.min(3, Math.max(1, Math.round(Math.log((degrees.get(member.id) ?? 1) / usual))));
    people.set(member.id, { ...member, isMember: true, prominence });
  }
  for (const [id, { contacts }] of opened) {
    if (!people.has(id)) continue;
    for (const contact of contacts) {
      if (people.get(id)!.isMember && people.get(contact.id)?.isMember) continue;
      if (!people.has(contact.id)) people.set(contact.id, { ...contact, isMember: false, prominence: 1 });
      note(id, contact.id, contact.calls_made);
      note(contact.id, id, contact.calls_received);
    }
  }
  const all = [...pairs.values()];
  return { people: [...people.values()], pairs: all, backbone: [...busiest(among), ...all.slice(among.length)] };
}

/** Everyone's busiest pair, then everyone's second, and so on, so that no member is left without a line. */
function busiest(pairs: Pair[]): Pair[] {
  if (pairs.length <= PAIRS_MAX) return pairs;
  const counts = new Map<Id, number>();
  const nextRank = (id: Id) => counts.set(id, (counts.get(id) ?? 0) + 1).get(id)!;
  return pairs
    .toSorted((one, other) => callsOf(other) - callsOf(one))
    .map((pair) => ({ pair, rank: Math.min(nextRank(pair.source), nextRank(pair.target)) }))
    .sort((one, other) => one.rank - other.rank)
    .slice(0, PAIRS_MAX)
    .map(({ pair }) => pair);
}
