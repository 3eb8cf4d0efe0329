// Who is signed in, so that the pages offer only what their token allows.

import { useEffect } from "preact/hooks";
import { get } from "./api";
import { useLive } from "./live";
import { Signal, useSignal } from "./signal";

export interface Bearer {
  /** Null if the gateway uses no tokens. */
  name: string | null;
  role: string;
}

export const onlyReads = (action: string) => `${action} needs an analyst's token, and yours only reads.`;

const bearer = new Signal<Bearer | undefined>(undefined);

/** Asks until it is told. Another token brings another page. */
export function useBearer(): Bearer | undefined {
  const { value } = useLive<Bearer>("bearer", async (known) => known ?? get<Bearer>("whoami"));
  useEffect(() => bearer.set(value), [value]);
  return value;
}

/** While the role is unknown it is false, and the gateway refuses what it must. */
export const useIsReader = () => ["monitor", "reader"].includes(useSignal(bearer)?.role ?? "");
