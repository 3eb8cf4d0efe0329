// The day's queue. Its rows keep their places until the analyst asks for the next, and what they say follows the cluster.

import { read } from "../api";
import { type Grounds, type Standing, standingsOf } from "../investigate/grounds";
import { useLive, useOnce } from "../live";
import { useKeptInTab } from "../remembered";
import type { Id, ReviewItem } from "../shapes";

/** A number in the queue, with the grounds on which the analyst was last asked about it. */
export type Row = ReviewItem & { seen: Grounds };

async function readQueue(): Promise<Row[]> {
  const { queue } = await read<{ queue: ReviewItem[] }>("review");
  const standings = await standingsOf(queue.map(({ id }) => id));
  return queue.map((item) => ({
    ...item,
    seen: { score: item.score, degree: item.contacts, contacts: standings.get(item.id)?.contacts },
  }));
}

export function useQueue() {
  const [{ nth, rows }, keep] = useKeptInTab<{ nth: number; rows?: Row[] }>("review queue", { nth: 0 });
  const once = useOnce(`review ${nth}`, async () => {
    // An empty queue has no place to keep.
    if (!rows?.length) keep({ nth, rows: await readQueue() });
    return true;
  });
  const ids = rows?.map(({ id }) => id);
  const live = useLive(`standings ${nth} ${ids?.length}`, async () => ids && standingsOf(ids));
  return {
    nth,
    rows,
    once,
    live,
    next: () => keep({ nth: nth + 1 }),
    lookAgain: (id: Id, seen: Standing) =>
      keep({ nth, rows: rows?.map((row) => (row.id === id ? { ...row, seen } : row)) }),
  };
}
