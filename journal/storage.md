# How a partition lies in memory

**Superseded by [lanes-store](lanes-store.md).**

## The problem

A worker holds about 670,000 vertices and 7 million ties, which change in place hundreds or thousands of times a second.
It must stay under 100 bytes an edge, must not grow under churn, and must hand a still picture of itself to a checkpoint
or an export without stopping.

## What was built

- **One space of slots for owned vertices and mirrors.** A move flips a bit on the workers that knew the vertex, and no
  tie is rewritten.
- **The ties of 32 slots end to end in a page.** An insert shifts the rest of the page. An arena with holes would shift
  nothing, but needs a collector, and its memory saws up and down. Lists of over 128 ties go to buckets by hash.
- **Expiry by page.** Each page knows a time before which nothing in it is due. There is no heap of edges, and both ends
  of an edge keep its time, so expiry sends nothing. This went when [the window came to slide for each call](window.md).
- **Pages are copied on write.** A pin is a clone. The results table works the same way, so a read takes no lock.

## What it cost, and what helped

All figures are from `tidewater bench --placement hash --bulk`, on a virtual machine with 8 AMD EPYC cores, one run each.

With 2.5M subscribers on 4 workers at 50,000 updates a second:

| | Freshness p50 | p99 | Load |
|---|---|---|---|
| As first written (`1bfe66f`) | 483 ms | 1,655 ms | 41 s |
| Prefetching, slices for ties, votes counted without branches | 37 ms | 1,314 ms | 19 s |
| The same with huge pages | 27 ms | 672 ms | 16 s |
| Dense page tables and a recycled results table (`2066f22`), huge pages | 24 ms | 758 ms | 18 s |

**Wrong guess: 5 to 10 µs an update.** The first version took about 50. An update makes 29 recomputations, which read 430
ties; one in ten of the label rounds' recomputations changes anything. Nearly all the time went in waiting for memory, one
link at a time: id, slot, page, ties, values. Each link is now fetched for a batch before the next is.

**Wrong guess: cloning a table of pages is free.** It raises a count in every page, and each of those misses the cache: 6%
of the computing thread, and as much as the table is large. Now the table of two supersteps ago is recycled, and only the
pointers that differ are touched.

**The p99 was one `Vec` growing.** The first new vertex after an import moved 120 MB of values, which took 400 ms.
Columns now reserve twice their length. Memory that is never touched costs nothing, [or so I thought](memory.md).

**Wrong guess: putting neighbours close together will be a large gain.** With 700,000 subscribers on one worker at 40,000
updates a second, computing took, in µs an update:

| | Ordinary pages | Huge pages |
|---|---|---|
| Slots in order of arrival | 18.9, 18.4 | 18.1, 18.5 |
| Slots in order of closeness (`30172e4`) | 17.3, 17.8 | 17.5, 17.6 |

That is 5%, and a PageRank sweep went from 1.3–1.5 s to 1.2–1.3 s. The order stays, because slots must be renumbered anyway
to free the mirrors that placement makes needless. Huge pages stay off: here they gained nothing that repeats, and cost
about 7% more memory.

Renumbering takes about a second for each million vertices, so all workers do it in the same superstep. Each on its own
schedule, 600 of them would stop the cluster 600 times.

## Margins

Keeping each vertex's winning margin was left untried here, and [built later](recomputation.md).
