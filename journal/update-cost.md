# The CPU and the bytes of an update

## The problem

Workers of 7M vertices were to have one core each. An update cost about as much CPU as at `1638789`, where two thirds was wanted, and at 40M subscribers a replica
sent 345 to 385 bytes for it, where 300 was wanted.

Everything here is with `fraud` and `--window 7d`, on 32 AMD cores with a load average of 60 to 160 and no hardware counters. The same binary took from 26 to 72 µs an update, depending on
the size of its supersteps and on its neighbours. So variants were compared within one cluster: either chosen at random for each superstep and timed by the thread's own clock, or on
one worker beside an unchanged one. Only the comparisons with `1638789` and with differential dataflow were repeated on a quiet machine.

## CPU

An update changes 3.9 ends of edges. In the five label rounds it makes 34 changes for margins to absorb and 9.7 recomputations, which read 135 neighbours and change 2.6 values.
Computing is two thirds of the CPU.

### Huge pages, for memory that is filled already

A quarter of all samples were on prefetch instructions, which wait only for the translation of their address. In a loop of prefetched random reads over 600 MB, one took 28 ns with small pages and 8 with huge ones.

| | CPU | Memory |
|---|---|---|
| `MALLOC_CONF=thp:always`, side by side, twice | 0.97 and 0.96 | 1.03 and 1.04, and 17 bytes an edge more [on small workers](values.md#what-was-left) |
| **Collapsing stretches that are seven eighths resident,** on one restarted worker of 1.3M vertices, against its neighbour | 0.79 | 1.005 |
| The same in the product, side by side, in the first minute after an import | 0.91 | 1.03, in one pair whose cuts differed. Counting the absent pages gave 1.006 and 1.007 |

**Wrong belief: huge pages do not pay on this machine.** I drew that from the first row, as two earlier studies had from theirs, and did not check how many huge pages the allocator had really got or kept.
After a restart 87% of a worker's memory could be collapsed, and after an import 70%. Going down to three quarters resident would cover 82%, for 3.4% more memory.
A thread does it, so that no superstep waits for the kernel to find a huge page. It needs Linux 6.1.

### Smaller things

Microseconds an update in the computing thread, with 1.3M vertices a worker and about 120 updates a superstep for each. Two copies of the unchanged code differed by 6%, so the last column divides
computing by the time for committing and publishing, which most variants hardly touch.

| | Applying | Computing | Committing | Computing, relative |
|---|--:|--:|--:|--:|
| Unchanged, twice | 7.1, 7.1 | 29.1, 30.8 | 1.9, 2.0 | 1.00, 1.00 |
| **Prefetching into the first cache** | 6.1 | 27.2 | 1.9 | 0.94 |
| Twice the distance for lists, and four times for margins; half of it for lists | 7.5, 7.4; 7.0 | 32.5, 31.1; 32.7 | 2.1 | 1.04, 1.01; 1.06 |
| Prefetching the bitmaps of new, flagged and active vertices | 7.5 | 32.2 | 2.0 | 1.07 |
| Sorting the margins' changes by slot | 7.2 | 32.2 | 2.1 | 1.05 |
| No prefetching of neighbours' values | 7.2 | 37.7 | 2.2 | 1.19 |
| As before, with placement looking at every vertex whose *weights* change | 7.4 | 33.7 | 4.4 | |

Placement now looks only at vertices that gain or lose an edge. A base's encoder waited for a table of four bytes a slot in a third of its samples, and now uses two bits; that gain was not measured apart.

I had suspected busy subscribers, who are recomputed often and have long lists. They are 2% of the neighbours read. Letting a program dismiss a change unseen would spare 9% of the margins' work, and was not built.

### Small exchanges go through the leader

By [earlier figures](exchanges.md), a frame costs about 40 µs of CPU in all, so with 8 workers and 128 updates each, frames cost about 20 µs an update. On 8 to 16 workers, an outbox of up to 64 KiB now goes to the leader and on from there:
14 frames for 8 workers, and not 56. The leader sends no more frames than before. A larger outbox only says that it is waiting, and then goes directly, so nobody has to predict sizes.
Such clusters send about a fifth more bytes than `1638789`. The gain is *estimated*, from relays, which saved 30% of the CPU on 16 workers.

### Against `1638789`

[`cost.sh` on a quiet machine](../benchmarks/results/one-machine-8c285ae.txt), at `8c285ae`, with 10M subscribers on 8 workers and 100,000 updates a second, in three alternating rounds:

| | µs an update | Share | Freshness p50 | p99 |
|---|---|---|---|---|
| `1638789` | 73.2, 73.7, 72.4 | | 22, 18, 20 | 75, 45, 55 |
| This, with the same inserts and expiries | 38.8, 38.1, 39.1 | 0.53, 0.52, 0.54 | 33, 33, 38 | 95, 97, 122 |
| This, with calls and a window | 40.1, 41.9, 54.4 | 0.55, 0.57, 0.75 | 40, 39, 88 | 124, 89, 244 |

That meets two thirds like for like, but it is not free: supersteps are half as many, and freshness is worse. In the last run with a window, memory rose by a fifth too. A base may have been being written; that was not checked.

The first comparison was `cost.sh` at 2M subscribers on 8 workers and 30,000 updates a second, in µs an update. The machine was so busy that supersteps had 2,000 to 5,000 updates, which hides the cost of frames, and the workers were small.

| | | | |
|---|--:|--:|--:|
| `1638789` | 38.8 | 48.7 | 37.7 |
| This, with the same inserts and expiries | 33.6 | 33.3 | 35.5 |
| This, with calls and a window | 40.0 | 34.6 | 37.4 |

That was not two thirds. With a window an update is more work, since it includes ending its call.

**Larger batches would get there, and were not chosen.** An update took 52 µs at 200 for each worker and superstep, 42 at 460, and 26 at 14,000. But the wait comes straight out of freshness.

### Against differential dataflow

One run on the same busy machine, seed 9311, gave 0.28, 0.16 and 0.21 of the better variant's CPU at 500, 5,000 and 50,000 changes, where 0.15 was wanted. All labels were equal. At 500 changes the computing
alone, at the 63 µs a change of the next size, would be 0.10, and the rest is what a superstep and a request cost whatever is in them. [Two seeds on a quiet machine](peers.md) gave 0.24, 0.15 and 0.19, and 0.23, 0.15 and 0.24.

## Large workers

Two workers of 7.2M vertices took 3,600 updates a second each for five minutes, with deltas, a base, expiry, a few hundred moves, reads and an export. The machine's load made times useless, so I searched
a profile of the last 100 s for any function that held a thread for over 14 ms. There were only two: taking a pin copies the pointers to all pages of results, and releasing it frees them, in about 20 ms each.

Reading the code found a third. If any read held the old table at the instant when a superstep completed, the next superstep paid for the same copy. Now the table is looked at again a superstep later.

Not exercised: compaction, meetings, and passes of placement. Still proportional to the partition: an index is made anew whenever it has grown by a quarter, and the table of groups when it doubles, in some tenths of a second (*estimated*).

## Bytes

What one of 56 workers sent for each update, before relaying, with 1M subscribers and 7,800 updates a superstep:

| | Items | Messages | Packed by columns | By words, from the same messages |
|---|--:|--:|--:|--:|
| Updates, after the leader's | 2.2 | 0.7 | 36 | 33 |
| Values | 6.0 | 1.6 | 70 | 64, or 51 with repeats as ids |
| Members and leavers of groups | 4.0 | 0.6 | 49 | 46 |
| Rows, and their backups | 3.2 | 1.3 | 41 | 36 |
| Headings of messages | | | 27 | 16 |

A message has two to eight items, so whatever it says once is dear. Three changes followed. Each word has a code of four bits, in place of a mask for each block. A frame names each kind of message once.
And a value that has become the round before's, as 44% do, travels as an id alone.

Bytes an update over every leg, on the same cluster. One run each:

| | Updates a superstep | Updates | Values | Results | Control | In all, with migration |
|---|--:|--:|--:|--:|--:|--:|
| Before, through relays | 7,800 | 109 | 145 | 175 | 77 | 510 |
| **After, through relays** | 6,300 | 105 | 100 | 162 | 66 | 436 |
| | 11,000 | 102 | 99 | 162 | 43 | 410 |
| After, on the grid | 15,000 | 71 | 67 | 105 | 37 | 281 |

That is about a sixth less. **It misses the aim:** with these changes (`af3d5b8`), 40M subscribers on 42 workers and separate machines sent 379 bytes an update in calm, of which results were 165, updates 95, values 77 and control 33.
That agrees with the table, and not with the earlier 345 to 385, which I could not reproduce and have no breakdown of.

The grid's rows are now machines, so its first leg is local. It sends the fewest bytes, but only by counting one leg less on the same machine, and 49 frames leave each machine in an exchange where relays send 7. On separate machines
[frames decided freshness](routes.md), so the default is still relays.

Both routes were then run on one cluster of separate machines: `4a1f2f2`, 40M subscribers, one replica of 42 workers on six machines, seed 5150, and 45 s of 200,000 updates a second each.

| | Bytes an update | Freshness p50 | p99 | Worst | Acknowledgement p99 |
|---|--:|--:|--:|--:|--:|
| Relays | 372 | 108 | 215 | 309 | 81 |
| Grid | **262** | 113 | 183 | 239 | 50 |

So the grid meets the aim, and I was wrong to expect that its frames would cost freshness at this size. The evidence is thin: one short run each, in calm, with acknowledgements that differed by as much as the tails did.
A run on the grid between these two is left out, because an aborted attempt had already sent most of its updates. That one ended with the checksum and a sample verified; the last was not verified.
The default stays until the grid has been run through harms and at the full size.

Not built, each about 5% (*estimated*): homes passing rows on to their backups, which takes one more leg; and the leader asking the callee's home for a place, so that an update passes only one home.
