// Where in the console we are. It is all in the URL's fragment, so that no number reaches a proxy's log with the page.

import { toId } from "./numbers";
import type { Id } from "./shapes";
import { Signal } from "./signal";

export type Route = { page: "cluster" } | { page: "investigate"; subscriber: Id | null };

function current(): Route {
  const [, page, id = ""] = location.hash.split("/");
  return page === "cluster" ? { page } : { page: "investigate", subscriber: toId(id) };
}

export const route = new Signal(current());
addEventListener("hashchange", () => route.set(current()));

export const linkTo = (id: Id) => `#/subscriber/${id}`;

/** Whether nothing has been chosen. It asks the URL, since `route` hears of a search only a moment later. */
export function isUndecided(): boolean {
  const at = current();
  return at.page === "investigate" && at.subscriber === null;
}
