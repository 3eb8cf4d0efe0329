// Talking to the gateway that served the page. Reads never go back, and include whatever this page has written.

import { EventSourceParserStream } from "eventsource-parser/stream";
import { isLosslessNumber, parse, stringify } from "lossless-json";
import type { AlertEvent, Id, Stamp } from "./shapes";
import { Signal } from "./signal";

const ID_FIELDS = new Set(["id", "community", "label", "src", "dst", "next"]);
const ID_MAX = 2n ** 64n - 1n;
const TOKEN_KEY = "tidewater-token";
const ANSWER_LIMIT_MS = 15_000;

/** Whether the gateway wants a token, and if so whether it has turned one down. */
export const access = new Signal<"granted" | "wanted" | "refused">("granted");
/** The position of this page's last write. */
export const written = new Signal(0);

let latestSeen = 0;

export class Refusal extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }
}

/** The id that someone means, who may have typed it as a phone number. */
export function toId(text: string): Id | null {
  const digits = text.replace(/^\s*\+|[\s().-]/g, "");
  return /^\d+$/.test(digits) && BigInt(digits) <= ID_MAX ? String(BigInt(digits)) : null;
}

/** The token is kept for this tab alone. */
export function signIn(token: string) {
  sessionStorage.setItem(TOKEN_KEY, token);
  access.set("granted");
}

function decode<T>(text: string): T {
  const revive = (key: string, value: unknown) =>
    isLosslessNumber(value) ? (ID_FIELDS.has(key) ? value.value : Number(value.value)) : value;
  return parse(text, revive) as T;
}

type Query = Record<string, string | number>;

async function send(path: string, query: Query, body?: object, signal = AbortSignal.timeout(ANSWER_LIMIT_MS)) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const search = new URLSearchParams(Object.entries(query).map(([name, value]) => [name, String(value)]));
  const response = await fetch(`v1/${path}?${search}`, {
    method: body ? "POST" : "GET",
    headers: {
      ...(token && { authorization: `Bearer ${token}` }),
      ...(body && { "content-type": "application/json" }),
    },
    body: stringify(body),
    cache: "no-store",
    signal,
  }).catch(() => Promise.reject(new Refusal(0, "the gateway does not answer")));
  latestSeen = Math.max(latestSeen, Number(response.headers.get("tidewater-superstep")));
  if (response.ok) return response;
  if (response.status === 401 && token === sessionStorage.getItem(TOKEN_KEY)) access.set(token ? "refused" : "wanted");
  const problem = await response.json().catch(() => ({ detail: response.statusText }));
  throw new Refusal(response.status, problem.detail);
}

/** Gets something that does not come from a superstep. */
export async function get<T>(path: string, query: Query = {}): Promise<T> {
  return decode(await (await send(path, query)).text());
}

export async function read<T>(path: string, query: Query = {}, body?: object): Promise<T & Stamp> {
  const wanted = { min_superstep: latestSeen, min_cutoff: written.value, wait_ms: 2000 };
  return decode(await (await send(path, { ...query, ...wanted }, body)).text());
}

/** Flags, clears or unflags a subscriber, and returns once that is durable. */
export async function mark(op: "flag" | "clear" | "unflag", id: Id) {
  const reserved = await send("sources/reserve", {}, { count: 1 });
  const { source, first_seq: seq } = parse(await reserved.text()) as Record<string, unknown>;
  const response = await send("updates", {}, { updates: [{ source, seq, op, src: BigInt(id) }] });
  written.set(Math.max(written.value, (await response.json()).position));
}

/** The events of one connection to the feed. It is not an `EventSource`, which cannot send a token. */
export async function* alerts(threshold: number, after: number | null, signal: AbortSignal) {
  const { body } = await send("alerts", { threshold, ...(after !== null && { after }) }, undefined, signal);
  const events = body!.pipeThrough(new TextDecoderStream()).pipeThrough(new EventSourceParserStream()).getReader();
  for (let event = await events.read(); !event.done; event = await events.read()) {
    yield decode<AlertEvent>(event.value.data);
  }
}
