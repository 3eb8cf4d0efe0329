// The gateway's region, in which the whole page writes numbers.

import { writeNumber } from "./numbers";
import type { Id } from "./shapes";
import { Signal, useSignal } from "./signal";

const REMEMBERED_MAX = 50_000;

export type Writer = (id: Id) => string;

/** A large ring is written again every second, so the texts are remembered. */
function writerFor(region: string | null): Writer {
  const texts = new Map<Id, string>();
  return (id) => {
    if (texts.size > REMEMBERED_MAX) texts.clear();
    if (!texts.has(id)) texts.set(id, writeNumber(id, region));
    return texts.get(id)!;
  };
}

let current: string | null = null;
const writer = new Signal(writerFor(current));

export function setRegion(region: string | null) {
  if (region !== current) writer.set(writerFor((current = region)));
}

export const useWriter = () => useSignal(writer);
