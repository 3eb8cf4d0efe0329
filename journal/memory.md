# Where a worker's bytes go

**Partly superseded by [lanes-store](lanes-store.md).**

This is the first pass. [layout](layout.md) has the present budget.

## The problem

Workers took 133 bytes an edge where 100 were allowed, and twice that while placement was being built. The guess was that
mirrors' values were to blame. The heap had never been profiled.

Unless said otherwise, figures are resident bytes an edge, summed over 6 workers with 2.5M subscribers, at 50,000 updates a
second with checkpoints on. That gives each worker the share that it has of 10M subscribers on 24. The cluster had 5 cores of
a machine that was heavily shared, and each figure is from one run. "Before" is `88e0563`; "after" also has the other work of
that time, such as margins and renumbering in the background. Its three runs are of successive commits, the last on a new seed.

To see it again, build with `--features tikv-jemallocator/profiling,tikv-jemallocator/stats`, and run with
`MALLOC_CONF=prof:true,lg_prof_interval:28,stats_interval:1000000000`.

| | Before | After |
|---|---|---|
| Built placement, median under load | 122 | 87, 90, 86 |
| The same, while a base is written | 188 | 116, 115, 111 |
| The peak while building | 214 | 176, 171, 173 |
| Hash placement, median under load | 148 | 118 |
| Its peak, just after the import | 199 | 160 |

## The heap, with a built placement

| Allocated, in bytes an edge | Before | After | |
|---|---|---|---|
| Values | 41.5 | 38.1 | Half is spare room, which now takes no memory |
| Outcomes and margins | 2.7 | 12.6 | Over half of it is never written |
| Ties | 33.7 | 20.4 | |
| Results: the home's and the second copy | 11.3 | 10.7 | |
| Ids, their buckets, and places | 7.0 | 6.2 | |
| Groups | 4.5 | 4.2 | |
| History for alerts | 3.7 | 0.5 | When full, 5.3 and 1.3 |
| Directory | 3.1 | 2.5 | |
| Where each slot's ties and watchers lie | 2.0 | 2.0 | |
| Watchers, placement, journal, buffers | 3.8 | 3.8 | |
| **Not allocated, but resident** | | | |
| Gaps in the allocator's slabs | not measured | 7.4 | |
| The executable and libraries | 4.5 | 4.8 | Shared by a machine's workers, but counted for each |

## What was changed

**Ties take 12 bytes instead of 20** (`4261334`). Each weight has a byte, the earlier time is whole, and the later is a gap of
up to twelve days. A tie that does not fit is also kept whole in a second list, so nothing is rounded. Times relative to a
page's base would have needed rebasing, and one wide tie would widen a whole page if pages came in two widths; neither was built.
The same 106 batches of 4,000 updates went to each of four clusters in turn, with 830,000 subscribers on 2 workers:

| | µs of CPU an update: quartiles | Resident MB |
|---|---|---|
| 20 bytes | 19.6, 23.4, 25.1 | 671 |
| 12 bytes | 19.8, 21.5, 24.8 | 530 |
| 20 bytes, every imported weight times 1,000 | 17.2, 20.2, 21.5 | 661 |
| 12 bytes, the same | 33.2, 35.8, 41.3 | 763 |

I expected fewer cache lines to be clearly faster; it is within the noise. The last row is the price: where nearly all
weights are 255 or more, a superstep costs 1.8 times as much. Weights should count calls, and not seconds.

**Pages fit the allocator's sizes.** A page of 512 ids and its reference counts came to 4,112 bytes, and got 5,120. A page of
ties had slack of its own on top of what the allocator rounded up; now the rounding is its slack. With the ties, this took
128 to 108, both under the profiler.

**Wrong belief: memory that is never touched costs nothing** (`0e8402b`). Columns reserve twice their length. The profile left
40 MB a worker unexplained, and resident memory equalled all that was allocated, spare halves included. A renumbering frees
each old column just before it makes the next, and jemalloc hands the still resident pages over. Asked for as zeros, they are
given back to the system first. 102 under the profiler became 87 without it. A few bytes of that gain will wear off between
renumberings, as arrivals write their outcomes among the mirrors' slots.

**A base is written straight into parts, and its pinned view is let go page by page** (`1caefec`). One buffer doubled as it
grew, and meanwhile most pages of ties were changed, and so existed twice. The rise for a base fell from 54 to 28. What remains
is mostly the base itself, until its parts are stored. The journal, which is as large while placement builds, is in parts too:
the workers' own peaks came to 180 instead of 195.

**History leaves out rows in which only the community changed** (`ef95cfa`), as they cross no threshold. Half a minute took
1.1 MB instead of 9.4, so its bound went from 16 MiB to 4 and still reaches twice as far back.

## Against hash placement

On 16 workers at 20,000 updates a second. The aim was at most 0.65.

| Subscribers | Built | Hash | Ratio | Without the executable |
|---|---|---|---|---|
| 1M | 129 | 194 | 0.67 | 0.59 |
| 2M | 105 | 168 | 0.63 | 0.58 |

At 1M it is missed. Of a worker's 61 MB there, 15 are the executable, which placement cannot change.

## Six bytes that came back

From `67ab8bb` to `e70023d`, `target.sh` went from ending at 92 to 94 bytes an edge to 98 to 100. To find out why, each suspect
was switched off in turn, with six clusters of the usual 6 workers side by side on 32 cores, for 60 s. Two figures are seeds 9101
and 9102. Gaps are jemalloc's active bytes less its allocated ones, near the end.

| | Midway | At the end | Gaps |
|---|---|---|---|
| `67ab8bb` | 83, 83 | 84, 84 | 7.5, 8.1 |
| `e70023d` | 86, 89 | 89, 92 | 11.8, 11.7 |
| Renumbering on the spot in a lull, as before `255f013` | 83, 82 | 84, 84 | 7.7, 7.0 |
| Thread caches as before `a7fe66b` (9101) | 86 | 90 | 12.6 |
| No rests while encoding a base (9101) | 89 | 92 | 11.9 |
| No base during the stream (9102) | 85 | 86 | 8.6 |
| `MALLOC_CONF=narenas:1` | 81, 81 | 82, 82 | 5.7, 5.6 |

**Renumbering in the background is the cause:** without it the rise is gone. Most of the rise is gaps, which one arena also removes.
Part is there before the stream, and part follows a base, which `e70023d` writes about 5 s before the end and `67ab8bb` does not.

One arena was then tried on `target.sh` itself, at `91bfa1e`, in turn and unverified. Seeds are 9111 and 9112.

| | First second | Median | Peak | End | Freshness p99, ms | Ack. p99, ms | At 600,000 a second: end; freshness p99 |
|---|---|---|---|---|---|---|---|
| Many arenas | 93, 94 | 96, 95 | 119, 119 | 99, 97 | 129, 161 | 35, 45 | 126, 121; 635, 831 |
| One | 91, 90 | 89, 91 | 106, 107 | 90, 91 | 193, 159 | 55, 46 | 100, 114; 782, 480 |

It saves 7 to 9 bytes at the end, and 12 or 13 at the peak. Two pairs cannot say whether it costs latency, so it is not the default.

## What did not pay, or was left

- **One arena** gave 84.1 against 84.4 on two large workers; with smaller thread caches and no padding, 85.1. On the small
  workers above those gave 126 and 123 against 129. A gateway's threads would share that one arena too, so nothing was changed.
  It gains more [since `255f013`](#six-bytes-that-came-back).
- **Clients' buffers** were a suspect. With the local log and store, the network's came to 0.3 MB a worker. Kafka's and S3's
  were not profiled.
- **One index for the directory and the results** would save 2 bytes an edge, and tie together two things with different lives.
- **A mirror costs about 90 bytes, and 110 while vertices move:** 60 of values, 13 to 19 for its id, 13 for its place, watchers
  and lists, and 20 for an outcome and margins that only an arrival uses. Under hash placement on hundreds of workers nearly every
  tie has its own mirror, so the values are what to shrink next.
- **Small workers peak while importing,** at about 110 MB each above their settled size: 360 bytes an edge at 1M. It was not profiled.
