# The cost of requests and wake-ups

## The problem

[Against the release](speed-against-the-release.md), workers took 36 µs an update, where a replay on one thread takes 11 to 14. Gateways took 80 s of CPU, brokers 46 and coordinators 15, and a thin stream had become slower.

## How it was measured

One release build with switches ran on 32 quiet cores, with that entry's two workloads. The thin one lasted 10 s. The build had [overlapping supersteps](superstep-chain.md) and the first three changes of "What was kept".
**Each row is one run, without verification.** The two runs of one setting differ by 1 ms at the median, and by 13 at p99.

| Full | Freshness p50 / p99, ms | Acknowledged, p50 | Supersteps | CPU s: workers | Gateways | Brokers | Coordinators |
|---|---|--:|--:|--:|--:|--:|--:|
| As it was, while the host was busy | 112 / 276 | 33 | 503 | 160 | 81 | 41 | 12.7 |
| With a rest between batches, as in all rows below | 87 / 190 | 34 | 710 | 167 | 79 | 43 | 11.3 |
| Huge pages for every allocation | 83 / 181 | 33 | 737 | 164 | 75 | 42 | 11.1 |
| Four threads for a gateway | 83 / 172 | 31 | 746 | 153 | 77 | 37 | 10.8 |
| No reads, and every folder in memory | 49 / 90 | 19 | 1,115 | 135 | 17 | 39 | 11.7 |

| Thin | | | | | | | |
|---|---|--:|--:|--:|--:|--:|--:|
| As it was | 53 / 87 | 19 | 356 | 12.4 | 12.2 | 28 | 6.8 |
| The same again | 51 / 74 | 18 | 354 | 12.3 | 12.0 | 27 | 6.6 |
| With a rest, as in all rows below | 59 / 91 | 26 | 344 | 12.5 | 11.0 | 21 | 4.9 |
| A rest twice as long | 60 / 92 | 28 | 346 | 13.0 | 10.0 | 17 | 4.1 |
| No linger for control records | 50 / 83 | 23 | 344 | 11.6 | 10.1 | 19 | 4.5 |
| `index.interval.bytes` of 64 KiB | 77 / 137 | 26 | 315 | 11.0 | 9.7 | 19 | 4.1 |
| Two threads for a gateway | 56 / 83 | 24 | 344 | 11.9 | 9.6 | 20 | 4.7 |
| Java's optimising compiler | 54 / 91 | 24 | 351 | 11.4 | 9.8 | 34 | 4.4 |
| Every folder in memory | 42 / 67 | 15 | 358 | 11.6 | 11.1 | 20 | 4.6 |

## Where it goes

**Gateways.** Four fifths is the 20,000 reads a second. Writes take 17 s.

**Workers.** The computing thread has about 70% of their CPU, the I/O thread 20%, nearly all for reads, and background threads 10%. In a local profile of 20 workers with 350 updates each in a superstep,
about a quarter of the computing thread was frames, the allocator and the kernel, and no function had over 6%. No worker had a tenth more than the mean, but for the leader. The scrubber and the publisher's copies, which we suspected, hardly showed.

**A superstep** takes 18 ms from its first wave to its commit, of which a worker computes for 7. We take the rest to be each exchange's slowest worker, and its wake-ups: a woken thread waits 60 to 100 µs for a core even on an idle machine.

**An append to Kafka** takes 11 ms, or 7.5 with its folders in memory. So the disk is a third of it, and not [nearly all](kafka.md#where-an-acknowledgements-35-ms-went). The brokers' profile is flat: syncs are 15%,
and the questions about copies 7%. They pay by the request, and the witnesses have added three readers to each log.

**The p99** comes from the burst at twice the rate, in which computing takes 30 to 67 ms, or 26 with no reads. The first second of a stream is as bad, and we did not find why.

**Memory.** Halfway through a full run, 20 workers had 3,380 MiB resident, of which 2,840 was their own. The rest, 15 bytes an edge, is the same pages of the binary counted 20 times. Only a tenth to a fifth was in huge pages.

## What was kept

| Change | Its gain by itself |
|---|---|
| Writes that Kafka answers together share one vote. A witness votes for such a range only if it has read all of it | Not measured apart. With the next, coordinators' CPU went from 15 s to 12.7 at the full rate, and from 0.77 cores to 0.67 at the thin one |
| A reader hands out records without first asking the library for its position | See above |
| Frames are merged straight from their bytes | Not measured |
| Control records do not linger, since the library rounds 0.5 ms up | An append went from 11.5 ms to 9.1 |

## What lost

- **A rest between batches of updates,** as long as the last batch took and at most 8 ms. We expected that an idler disk would make each append quicker, and it did not. It took a quarter off the brokers' and coordinators' CPU,
  for about 6 ms more to an acknowledgement. The commit "Try resting between batches of updates under a steady stream" has it, and "Remove the rest between batches" removes it.
- **A sparser index in Kafka** nearly doubled a control append, probably because every fetch scans the small records since the last entry.
- **Huge pages for everything** cost 12 bytes an edge, and gained nothing beyond the noise. Nor did **fewer threads** in a gateway save CPU.
- **Java's optimising compiler** was still compiling when the run ended.

## Not tried

- Sequencing ahead. The leader is alone for under 2 ms of each superstep.
- One reader of the control log for a coordinator and its witness, which would make nine readers six.
- Anything on memory.
