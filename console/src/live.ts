// Keeping what is on the screen up to date.

import { useEffect, useState } from "preact/hooks";
import { answers, isLasting, isMissing, written } from "./api";
import { useSignal } from "./signal";

const REFRESH_MS = 1000;
/** A slow answer, such as a large ring, is followed by a pause so many times as long, up to `REFRESH_MS_MAX`. */
const REST_PER_WORK = 10;
const REFRESH_MS_MAX = 10_000;
/** A gateway holds a read for two seconds at most, so a cheap one that takes longer than this has stalled. */
const OVERDUE_MS = 3000;
/** Long enough to be read, though other requests are being answered. */
const FAILURE_SHOWN_MS_MIN = 4000;

export interface Live<T> {
  /** The last answer. It stays through an outage, and goes only if the thing itself has gone. */
  value?: T;
  error?: Error;
}

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * Asks again every second while the tab is visible, and at once after a write. `subject` names what is asked about.
 * A question that `isCheap` gets no longer pause after a slow answer, and has an error while its answer is overdue.
 */
export function useLive<T>(subject: string, ask: (last?: T) => Promise<T>, { isCheap = false } = {}): Live<T> {
  const [state, setState] = useState<Live<T> & { subject: string }>({ subject });
  const position = useSignal(written);
  const current = state.subject === subject ? state : { subject };
  useEffect(() => {
    let [value, isWanted] = [current.value, true];
    (async () => {
      for (let rest = REFRESH_MS; isWanted; await pause(rest)) {
        if (document.hidden) continue;
        let error: Error | undefined;
        const tellOverdue = () =>
          isWanted && setState({ subject, value, error: new Error("the gateway does not answer") });
        const overdue = isCheap ? setTimeout(tellOverdue, OVERDUE_MS) : undefined;
        try {
          const began = performance.now();
          value = await ask(value);
          if (!isCheap)
            rest = Math.min(REFRESH_MS_MAX, Math.max(REFRESH_MS, REST_PER_WORK * (performance.now() - began)));
        } catch (failure) {
          error = failure as Error;
          rest = REFRESH_MS;
          if (isMissing(failure)) value = undefined;
        }
        clearTimeout(overdue);
        if (isWanted) setState({ subject, value, error });
      }
    })();
    return () => void (isWanted = false);
  }, [subject, position]);
  return current;
}

/** Asks once for each `subject`, for questions that are too costly to repeat. `again` asks anew. */
export function useOnce<T>(subject: string, ask: () => Promise<T>): Live<T> & { again(): void } {
  const [tries, setTries] = useState(0);
  const key = `${tries} ${subject}`;
  const [state, setState] = useState<Live<T> & { key?: string }>({});
  useEffect(() => {
    let isWanted = true;
    setState({});
    ask().then(
      (value) => isWanted && setState({ key, value }),
      (error) => isWanted && setState({ key, error }),
    );
    return () => void (isWanted = false);
  }, [key]);
  return { ...(state.key === key && state), again: () => setTries(tries + 1) };
}

/** The error of something that the analyst asked for. One that an outage caused ends when the gateway answers again. */
export function useFailure(): [Error | undefined, (error?: unknown) => void] {
  const [failure, setFailure] = useState<{ error: Error; shownUntil: number }>();
  useEffect(() => {
    if (failure && !isLasting(failure.error))
      return answers.subscribe(() => performance.now() > failure.shownUntil && setFailure(undefined));
  }, [failure]);
  return [
    failure?.error,
    (error) =>
      setFailure(error instanceof Error ? { error, shownUntil: performance.now() + FAILURE_SHOWN_MS_MIN } : undefined),
  ];
}
