// Keeping what is on the screen up to date.

import { useEffect, useState } from "preact/hooks";
import { Refusal, written } from "./api";
import { useSignal } from "./signal";

const REFRESH_MS = 1000;
/** A slow answer, such as a large ring, is followed by a pause so many times as long, up to `REFRESH_MS_MAX`. */
const REST_PER_WORK = 10;
const REFRESH_MS_MAX = 10_000;

export interface Live<T> {
  /** The last answer. It stays through an outage, and goes only if the thing itself has gone. */
  value?: T;
  error?: Error;
}

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** Asks again every second while the tab is visible, and at once after a write. `subject` names what is asked about. */
export function useLive<T>(subject: string, ask: (last?: T) => Promise<T>): Live<T> {
  const [state, setState] = useState<Live<T> & { subject: string }>({ subject });
  const position = useSignal(written);
  const current = state.subject === subject ? state : { subject };
  useEffect(() => {
    let [value, isWanted] = [current.value, true];
    (async () => {
      for (let rest = REFRESH_MS; isWanted; await pause(rest)) {
        if (document.hidden) continue;
        let error: Error | undefined;
        try {
          const began = performance.now();
          value = await ask(value);
          rest = Math.min(REFRESH_MS_MAX, Math.max(REFRESH_MS, REST_PER_WORK * (performance.now() - began)));
        } catch (failure) {
          error = failure as Error;
          rest = REFRESH_MS;
          if (failure instanceof Refusal && failure.status === 404) value = undefined;
        }
        if (isWanted) setState({ subject, value, error });
      }
    })();
    return () => void (isWanted = false);
  }, [subject, position]);
  return current;
}
