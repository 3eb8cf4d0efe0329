// The cluster's window, to whose ticks the times of edges and links are rounded down.

import { Signal, useSignal } from "./signal";

const STEPS_PER_WINDOW = 7;

const step = new Signal(0);

export const setWindow = (seconds: number | null) => step.set(Math.ceil((seconds ?? 0) / STEPS_PER_WINDOW));

/** The seconds between two ticks, or 0 if times are exact. */
export const useStep = () => useSignal(step);
