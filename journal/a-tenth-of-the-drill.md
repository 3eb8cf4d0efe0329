# A tenth of the drill

## The question

What stalls for over a second when machines and a zone are lost, on the core of lanes and the replicated log? Namespaces on one machine cannot tell, since their nodes share cores and lose no unsynced writes.

The smallest cluster that can has the drill's shape: five coordinators in three zones, and two replicas with a spare. The graph and the rates are a tenth.

## The first try failed

This is `a3017836`, which had refills and still had the witnesses. Each replica had four workers of four cores in a zone of its own, and the spare was in the third. With five coordinators, three gateways and three stores of two cores, that is 58 cores.
The graph had 40M subscribers and 350M edges. Two senders sent 20,000 updates and 20,000 screenings a second, with a surge of five times for a minute. There was one run. It was ended while both replicas were still loading, so it has no percentiles and is unverified.

The import took 476 s for one replica and 625 for the other: 209 to upload, 88 and 122 to plan, and the rest to load and compute.

| Second | Fault | What came of it |
|--:|---|---|
| 39 | A worker of replica 0 loses power for 30 s | A new epoch of the other three, which took 345 s |
| 114 | The log's leader is frozen for 15 s | Hidden. No update of that minute took over 633 ms |
| 149 | A gateway loses power | Hidden |
| 199 | A store is cut off, in the surge | Hidden; at worst 754 ms |
| 259 | A worker of replica 1 is frozen for 20 s | The other three began to share its part, and had not finished after 163 s. **Results stood still for 127 s** |
| 299 | A coordinator is destroyed | An empty one took its seat |
| 399 | Replica 0's zone is cut off for 25 s | **Both replicas began new epochs, and neither had finished at the end** |

No screening went unanswered. The causes were all decisions that suit a small graph, where every way of healing takes a second:

1. The spare was never used, since it was in neither replica's zone.
2. A worker was given up after 2 s, although it came back in 20 or 30 and the alternative took minutes.
3. When the zone was cut off, the spare alone was given replica 0, which it could not hold. It kept it when the others returned with everything in memory.
4. A coordinator in that zone had heard nobody. As the zone came back, its order to repair reached the log, and broke the healthy replica.
5. The base after the import was still not saved after 105 s, so the first loss could not be refilled.
6. A base was decoded on one thread, in 45 s.

## The second try failed too, later

This is `19ceed27`, with [those decisions changed](ordering-refills.md) and no witnesses. The layout, the seed and the faults were the same, on other machines. It ran once. The graph's checksum was the generator's. No score was recomputed, though one sender held 11,749 screenings against their homes and found them equal.
That sender's host took over two of its four cores, and the first coordinator's up to one of two, so the small times below are partly theirs.

The import took 393 s, and both replicas were in step after about 465: 180 to upload, 58 and 72 to plan. Each worker sent 2.7 GB for the plan, where it had sent 6.8.

| Second | Fault | What came of it |
|--:|---|---|
| 38 | A worker of replica 0 loses power | Hidden. The spare refilled it, and the replica was **in step after 117 s** |
| 113 | The first coordinator is frozen | Hidden |
| 148 | A gateway loses power | Updates were hidden, but 2,700 of one sender's screenings were not answered |
| 198 | A store is cut off, in the surge | Up to 1.4 s, for about 20 s |
| 258 | A worker of replica 1 is frozen for 20 s | Hidden. The refill took 128 s, **on the idle worker of the other replica's zone** |
| 298 | A coordinator is destroyed | Hidden |
| 398 | Replica 0's zone is cut off for 25 s | It took replica 1's stand-in with it. **Results stood still for 36 s,** until replica 0 went on in its epoch. Replica 1 began a reload |
| 498, 501 | Overtime: a worker of each replica loses power | Replica 1's reload began again, and replica 0 was refilled. **Results stood still for 156 s,** and writes were refused for up to 129 s |

Until the zone was lost, the worst update of a second took 330 to 400 ms at the median, and never over 1.4 s. Over the whole run, overtime included, one sender's freshness was 319 ms at p50 and 149 s at p99. Its acknowledgements took 90 ms at p50 and its screenings 47, and 1% of those were refused.

| A stand-in's seconds, for 10M subscribers on four cores | Fetch | Base | Deltas | Check and index | Border | Compute | In all |
|---|--:|--:|--:|--:|--:|--:|--:|
| The first | 5 | 37 | 1 | 8 | 5 | 48 | 107 |
| The second | 9 | 41 | 11 | 7 | 6 | 51 | 128 |

A share of the full size has nearly twice as much for each core, and four times as much for the one thread that decodes a base. So a refill there may not end in the five minutes between two losses.

## What the whole drill needs first

1. **A stand-in from the other replica's zone puts both replicas in one zone.** I had asked for any spare to be used, which was wrong. The frozen worker was back 108 s before its stand-in was ready. Until that is mended, give each replica's zone a spare of its own.
2. **A recovery still begins again for a loss,** and with fewer workers.
3. **Refills take minutes.** Decode a base on all threads.
4. **With no replica in step, writes are refused** by their time to drain, though the log has room.
5. Screenings failed with a gateway, and at a few other moments that were not traced.

## What was done

[Ordering refills](ordering-refills.md#the-second-tenth) has the first two, [decoding a base](decoding-a-base.md) the third, and [admission](admission-at-the-leader.md#a-stall-is-not-an-overload) the fourth.

The fifth is most likely the sender's. It sent a late read to a second gateway only while no other read was waiting, and that sender, with half of its processors taken, had a backlog. So it lost the reads that the dead gateway had taken. A test shows that, and it now sends them on. The run's own failures were not traced one by one.
