// Keeping what is on the screen up to date.

import { useEffect, useState } from "preact/hooks";
import { Refusal, written } from "./api";
import { useSignal } from "./signal";

const REFRESH_MS = 1000;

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
      for (; isWanted; await pause(REFRESH_MS)) {
        if (document.hidden) continue;
        let error: Error | undefined;
        try {
          value = await ask(value);
        } catch (failure) {
          error = failure as Error;
          if (failure instanceof Refusal && failure.status === 404) value = undefined;
        }
        if (isWanted) setState({ subject, value, error });
      }
    })();
    return () => void (isWanted = false);
  }, [subject, position]);
  return current;
}
