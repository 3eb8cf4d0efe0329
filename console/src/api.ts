// Talking to the gateway that served the page. Reads never go back, and include whatever this page has written.

import { EventSourceParserStream } from "eventsource-parser/stream";
import { isLosslessNumber, parse, stringify } from "lossless-json";
import { exactly } from "./numbers";
import type { AlertEvent, Evidence, HistoryEntry, Id, Interest, Rows, Stamp } from "./shapes";
import { Signal } from "./signal";
import { takeTurn } from "./turns";

const ID_FIELDS = new Set(["id", "community", "label", "src", "dst", "next"]);
/** The only lists of bare numbers are lists of ids. */
const IS_INDEX = /^\d+$/;
const TOKEN_KEY = "tidewater-token";
const ANSWER_LIMIT_MS = 15_000;
/** A gateway may work for half a minute at a query, or at explaining every member of a ring. */
const INQUIRY_LIMIT_MS = 45_000;
/** A feed says something every few seconds, so one that is silent for this long has lost its gateway. */
const SILENCE_LIMIT_MS = 15_000;
/** How long a tab keeps its feed while another waits for a turn. */
const TURN_MS = 1000;

/** Whether the gateway wants a token, and if so whether it has turned one down. */
export const access = new Signal<"granted" | "wanted" | "refused">("granted");
/** The position of this page's last write. */
export const written = new Signal(0);
/** How many requests the gateway has granted. */
export const answers = new Signal(0);

let latestSeen = 0;
/** In a cluster that has gone back to a copy, a greater superstep can have a lower cutoff. */
let cutoffSeen = 0;
/** The cluster that answered first. This page's supersteps and positions mean nothing in any other. */
let cluster: string | null = null;

export class Refusal extends Error {
  constructor(
    readonly status: number,
    detail: string,
    /** A number without calls is no subscriber, but the refusal says if it has been cleared. */
    readonly problem: { cleared?: boolean } = {},
  ) {
    super(detail);
  }
}

export const isMissing = (error: unknown): error is Refusal => error instanceof Refusal && error.status === 404;

/** Whether the request itself is at fault, so that it would be refused again. */
export const isLasting = (error: unknown): error is Refusal =>
  error instanceof Refusal && error.status >= 400 && error.status < 500 && error.status !== 429;

export const subscriberPath = (id: Id, part: string) => `subscribers/${exactly(id)}/${part}`;

/** The token is kept for this tab alone. A page that has read under another is loaded again, as by `signOut`. */
export function signIn(token: string) {
  sessionStorage.setItem(TOKEN_KEY, token);
  if (answers.value > 0) location.reload();
  else access.set("granted");
}

export const isSignedIn = () => sessionStorage.getItem(TOKEN_KEY) !== null;

/** The page is loaded again, so that nothing that was read stays in it. */
export function signOut() {
  sessionStorage.clear();
  history.replaceState(null, "", "#/");
  location.reload();
}

function decode<T>(text: string): T {
  const revive = (key: string, value: unknown) =>
    isLosslessNumber(value) ? (ID_FIELDS.has(key) || IS_INDEX.test(key) ? value.value : Number(value.value)) : value;
  return parse(text, revive) as T;
}

type Query = Record<string, string | number>;

const patiently = () => AbortSignal.timeout(INQUIRY_LIMIT_MS);

async function send(
  path: string,
  query: Query,
  body?: object,
  signal = AbortSignal.timeout(ANSWER_LIMIT_MS),
  method = body ? "POST" : "GET",
  conditions: Record<string, string> = {},
) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const search = new URLSearchParams(Object.entries(query).map(([name, value]) => [name, String(value)]));
  // A feed's place names its own cluster, so a feed goes on after a restore and tells a gap.
  const expected = path === "alerts" ? null : cluster;
  const response = await fetch(`v1/${path}?${search}`, {
    method,
    headers: {
      ...(token && { authorization: `Bearer ${token}` }),
      ...(expected && { "tidewater-cluster": expected }),
      ...(body && { "content-type": "application/json" }),
      ...conditions,
    },
    body: stringify(body),
    cache: "no-store",
    signal,
  }).catch(() => Promise.reject(new Refusal(0, "the gateway does not answer")));
  const found = response.headers.get("tidewater-cluster");
  cluster ??= found;
  if (path !== "alerts" && found && found !== cluster) {
    throw new Refusal(409, "this is now another cluster, or one restored from a backup; reload the page");
  }
  if (found === cluster) {
    latestSeen = Math.max(latestSeen, Number(response.headers.get("tidewater-superstep")));
    cutoffSeen = Math.max(cutoffSeen, Number(response.headers.get("tidewater-cutoff")));
  }
  if (response.ok) {
    answers.set(answers.value + 1);
    return response;
  }
  if (response.status === 401 && token === sessionStorage.getItem(TOKEN_KEY)) access.set(token ? "refused" : "wanted");
  const problem = await response.json().catch(() => ({ detail: response.statusText }));
  throw new Refusal(response.status, problem.detail, problem);
}

/** Gets something that does not come from a superstep. */
export async function get<T>(path: string, query: Query = {}): Promise<T> {
  return decode(await (await send(path, query)).text());
}

/** Orders something that is no part of a superstep. It is refused with 412 if any order has come since `revision`. */
export async function order(path: string, body: object, revision: number) {
  await send(path, {}, body, undefined, "POST", { "tidewater-orders-revision": String(revision) });
}

/** A floor of 0 would let a gateway that is cut off answer from before what others have shown. */
const wanted = (): Query => ({
  ...(latestSeen > 0 && { min_superstep: latestSeen }),
  min_cutoff: Math.max(written.value, cutoffSeen),
  wait_ms: 2000,
});

export async function read<T>(path: string, query: Query = {}, body?: object): Promise<T & Stamp> {
  return decode(await (await send(path, { ...query, ...wanted() }, body)).text());
}

/** The evidence on a subscriber's community, and the very text in which the gateway gave it. */
export async function evidenceOf(id: Id) {
  const text = await (await send(subscriberPath(id, "evidence"), wanted(), undefined, patiently())).text();
  return { text, evidence: decode<Evidence & Stamp>(text) };
}

export async function query(sql: string, moment: Query = wanted()): Promise<Rows> {
  return decode(await (await send("query", moment, { sql }, patiently())).text());
}

/** Holds one superstep still, so that the queries of `work` agree. */
export async function withPin<T>(work: (moment: Query) => Promise<T>): Promise<T> {
  const { pin } = await (await send("pins", wanted(), undefined, undefined, "POST")).json();
  try {
    return await work({ pin });
  } finally {
    // A pin that is not released lapses by itself.
    await send(`pins/${pin}`, {}, undefined, undefined, "DELETE").catch(() => {});
  }
}

/** A number's entries in some of the snapshots, oldest first. `skip` passes over the latest ones. */
export async function historyOf(id: Id, skip: number, limit: number): Promise<HistoryEntry[]> {
  const response = await send(subscriberPath(id, "history"), { skip, limit }, undefined, patiently());
  return decode<{ history: HistoryEntry[] }>(await response.text()).history;
}

/** Saves a member's ring as a case, and gives the case's id. Tries with the same `key` open one case. */
export async function openCase(member: Id, note: string, key: string): Promise<string> {
  const body = { id: BigInt(member), note, idempotency_key: key };
  return (await (await send("cases/open", wanted(), body, patiently())).json()).case;
}

/** The id that someone means by a number. The gateway alone reads numbers, so a search cannot disagree with an import. */
export async function findNumber(text: string): Promise<Id> {
  return (await get<{ id: Id }>("numbers", { text })).id;
}

/** What makes an update apply once, however often it is sent. */
export interface UpdateId {
  source: unknown;
  seq: unknown;
}

export async function reserveUpdateId(): Promise<UpdateId> {
  const reserved = await send("sources/reserve", {}, { count: 1 });
  const { source, first_seq: seq } = parse(await reserved.text()) as Record<string, unknown>;
  return { source, seq };
}

/** Returns once the mark is durable. */
export async function sendMark(updateId: UpdateId, op: string, id: Id, reason: string) {
  const response = await send("updates", { reason }, { updates: [{ ...updateId, op, src: exactly(id) }] });
  written.set(Math.max(written.value, (await response.json()).position));
}

/** The events of one connection to the feed. It is not an `EventSource`, which cannot send a token. */
export async function* alerts(interest: Interest, after: string | null, stop: AbortSignal) {
  const silence = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  let [heardAt, pauses] = [0, 0];
  const heard = () => {
    heardAt = performance.now();
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), SILENCE_LIMIT_MS);
  };
  // Bytes are timed and not events, since a long event may take longer than that to arrive.
  const timing = new TransformStream<string, string>({
    transform(text, next) {
      heard();
      next.enqueue(text);
    },
  });
  const turn = await takeTurn(stop);
  try {
    const turnEndsAt = performance.now() + TURN_MS;
    heard();
    const signal = AbortSignal.any([stop, silence.signal]);
    const { body } = await send("alerts", { ...interest, ...(after !== null && { after }) }, undefined, signal);
    const text = body!.pipeThrough(new TextDecoderStream()).pipeThrough(timing);
    const events = text.pipeThrough(new EventSourceParserStream()).getReader();
    // A turn ends after an event, or while the feed is quiet, and so never cuts a long event short.
    pauses = window.setInterval(async () => {
      if ((await turn.isWanted()) && performance.now() > heardAt + TURN_MS / 2) events.cancel().catch(() => {});
    }, TURN_MS);
    for (let next = await events.read(); !next.done; next = await events.read()) {
      const event = { ...decode<AlertEvent>(next.value.data), place: next.value.id! };
      // Whoever follows an alert must not be shown the score from before it.
      if (event.place.startsWith(`${cluster}:`)) latestSeen = Math.max(latestSeen, event.superstep);
      yield event;
      if (performance.now() > turnEndsAt && (await turn.isWanted())) return;
    }
  } finally {
    clearTimeout(timer);
    silence.abort();
    clearInterval(pauses);
    turn.end();
  }
}
