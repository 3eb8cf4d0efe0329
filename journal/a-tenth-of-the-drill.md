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
