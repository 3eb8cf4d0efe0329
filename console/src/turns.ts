// Sharing a browser's connections among its tabs.
//
// Without HTTP/2 a browser has six to a gateway, and a feed of alerts holds one. So only three tabs have a feed open at
// a time, and any more take turns. Each resumes where it left off, so it misses nothing.

const LOCKS = ["tidewater-feed-1", "tidewater-feed-2", "tidewater-feed-3"];

export interface Turn {
  /** Whether another tab should have it now. */
  isWanted(): Promise<boolean>;
  end(): void;
}

/** Waits until this tab may open a feed. */
export async function takeTurn(stop: AbortSignal): Promise<Turn> {
  const [page] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  if (["h2", "h3"].includes(page?.nextHopProtocol ?? "")) return { isWanted: async () => false, end() {} };
  return navigator.locks ? takeAnyLock(stop) : whileVisible(stop);
}

function takeAnyLock(stop: AbortSignal): Promise<Turn> {
  const taken = new AbortController();
  const signal = AbortSignal.any([stop, taken.signal]);
  return new Promise((resolve, reject) => {
    const hold = (name: string) => {
      if (taken.signal.aborted) return;
      taken.abort();
      const isWanted = async () => !!(await navigator.locks.query()).pending?.some((lock) => lock.name === name);
      return new Promise<void>((end) => resolve({ isWanted, end }));
    };
    for (const name of LOCKS) navigator.locks.request(name, { signal }, () => hold(name)).catch(reject);
  });
}

/** A page that is neither on loopback nor under TLS has no locks. Few tabs can be seen at once. */
async function whileVisible(stop: AbortSignal): Promise<Turn> {
  while (document.hidden) {
    await new Promise((shown) => document.addEventListener("visibilitychange", shown, { once: true, signal: stop }));
  }
  return { isWanted: async () => document.hidden, end() {} };
}
