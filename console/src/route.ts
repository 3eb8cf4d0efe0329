// Where in the console we are. It is all in the URL's fragment, so that no number reaches a proxy's log with the page.

import { exactly } from "./numbers";
import type { Id } from "./shapes";
import { Signal } from "./signal";

export type Address =
  | { kind: "cluster" | "review" | "rules" | "start" | "unknown" }
  /** `beside` is a member of the ring that stays on the screen. */
  | { kind: "subscriber"; id: Id; beside?: Id }
  /** A number as anyone may have written it. */
  | { kind: "number"; text: string }
  /** Some of its `members` find a ring again once it has another label. */
  | { kind: "ring"; label: Id; members: Id[] }
  | { kind: "query"; sql: string }
  | { kind: "path"; from?: Id; to?: Id }
  | { kind: "cases"; id?: string };

/** `arrival` counts the navigations, including a second search for the same number. */
export type Route = Address & { hash: string; arrival: number };

function parse(hash: string): Address {
  if (["", "#", "#/"].includes(hash)) return { kind: "start" };
  if (hash === "#/review") return { kind: "review" };
  if (hash === "#/rules") return { kind: "rules" };
  if (hash === "#/cluster") return { kind: "cluster" };
  const [, label, members] = hash.match(/^#\/ring\/(\d+)(?:\/with\/(\d+(?:,\d+)*))?$/) ?? [];
  if (label) return { kind: "ring", label, members: members?.split(",") ?? [] };
  const [, id, beside] = hash.match(/^#\/subscriber\/id:(\d+)(?:\/beside\/(\d+))?$/) ?? [];
  if (id) return { kind: "subscriber", id, beside };
  const [, text] = hash.match(/^#\/subscriber\/(.+)$/) ?? [];
  const path = hash.match(/^#\/path(?:\/id:(\d+)(?:\/id:(\d+))?)?$/);
  if (path) return { kind: "path", from: path[1], to: path[2] };
  const cases = hash.match(/^#\/cases(?:\/(\w+))?$/);
  if (cases) return { kind: "cases", id: cases[1] };
  const query = hash.match(/^#\/query(?:\/(.*))?$/);
  try {
    if (query) return { kind: "query", sql: decodeURIComponent(query[1] ?? "") };
    return text ? { kind: "number", text: decodeURIComponent(text) } : { kind: "unknown" };
  } catch {
    return { kind: "unknown" };
  }
}

const current = (arrival: number): Route => ({ ...parse(location.hash), hash: location.hash, arrival });
const arrive = () => route.set(current(route.value.arrival + 1));

export const route = new Signal(current(0));
addEventListener("hashchange", arrive);

export function go(link: string) {
  if (location.hash === link) arrive();
  else location.hash = link;
}

export const linkTo = (id: Id, beside?: Id) => `#/subscriber/${exactly(id)}${beside ? `/beside/${beside}` : ""}`;
export const linkToRing = (label: Id, members: Id[] = []) =>
  `#/ring/${label}${members.length > 0 ? `/with/${members.join()}` : ""}`;
export const linkToQuery = (sql: string) => `#/query/${encodeURIComponent(sql)}`;
export const linkToPath = (...ends: Id[]) => ["#/path", ...ends.map(exactly)].join("/");
export const linkToCase = (id: string) => `#/cases/${id}`;

/** Whether nothing has been chosen. It asks the URL, since `route` hears of a search only a moment later. */
export const isUndecided = () => parse(location.hash).kind === "start";
