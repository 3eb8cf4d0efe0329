// State that outlives its component, so that Back finds a subscriber as the analyst left it.

import { useState } from "preact/hooks";

const REMEMBERED_MAX = 1000;

const values = new Map<string, unknown>();

export const recall = <T>(key: string, initial: T) => (values.has(key) ? (values.get(key) as T) : initial);

export function remember(key: string, value: unknown) {
  values.delete(key);
  values.set(key, value);
  if (values.size > REMEMBERED_MAX) values.delete(values.keys().next().value!);
}

/** Like `useState`, for a component whose `key` never changes. */
export function useRemembered<T>(key: string, initial: T): [T, (value: T) => void] {
  const [value, setValue] = useState(recall(key, initial));
  const set = (next: T) => {
    remember(key, next);
    setValue(next);
  };
  return [value, set];
}

/** Like `useState`, for a choice that outlasts a reload. Signing out forgets it. */
export function useKeptInTab<T>(name: string, initial: T): [T, (value: T) => void] {
  const key = `tidewater-${name}`;
  const [value, setValue] = useState<T>(() => JSON.parse(sessionStorage.getItem(key) ?? "null") ?? initial);
  const set = (next: T) => {
    sessionStorage.setItem(key, JSON.stringify(next));
    setValue(next);
  };
  return [value, set];
}
