# Repairing an epoch in place

**Partly superseded by [refills](refills.md).**

## The problem

A lost worker made every worker load a checkpoint and compute everything again. Results stood still for 5 to 10 s at 5M subscribers, and for 35 s or more at the full size, where losses are routine.

## The design

A coordinator logs an `Amend` that vacates the lost ranks and fences the old term. The survivors [undo](undo.md), adopt the lost vertices from [their pieces](pieces.md), and go on. A new epoch remains the fallback.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which superstep to go back to | The last that all survivors have staged, which one exchange finds | The last that the control log has as complete. Supersteps overlap, so that needs two levels of undo records, and a compaction would have to wait for the log |
| Who leads | The lowest rank that is not vacant | A leader that the term names. Routes and about twenty other places take the first member. The price is one unused rank for each lost leader, so the 258th takes a new epoch |
| A surviving leader's state | It starts again from a sequencer that it saved up to 100 ms before | Undoing the sequencer would be a second path. A new leader takes the checkpoint's, which cost 25 to 45 ms but needs the store |
| Numbers of barriers, pins and supersteps | Each repair skips those that a lost leader may have used | Asking the survivors, who need not have heard of them |
| A lost home's buckets | Its backup becomes their home, and later terms even them out | Spreading them at once would copy each row twice. Not built, though it would spread the refilling |
| Alerts | A gap, as after a recovery | A second history at each backup, which would double that cost in calm. Not built |
| Noticing a death | The active coordinator keeps one call open to each worker | Frequent probes, which would be 6,000 calls a second on 600 workers |
| Noticing a freeze | A late heartbeat, and then 250 ms without an answer to the coordinator or to peers. The wait doubles after each, for a minute | Acting on a freeze while some worker is unprotected, since a short freeze would then cost a whole recovery |
| Several replicas | No pieces and no repairs | Another replica hides the loss already |

## Measured

`benchmarks/machine/repairs.sh` ran `suspicion` on 5M subscribers and 20 workers at 200,000 updates a second, with a window and Kafka, on 32 cores. One build ran with `repairs` off and on in turn, with seeds 4401 to 4403.
**The host was contended during both runs of the first seed,** and its run without repairs was cut short. The other five passed the sampled verification, and refused no read or write.

| Worst freshness in seconds, by seed | A whole recovery | A repair | Target |
|---|--:|--:|--:|
| A worker is killed | 21.2, 5.1, 4.9 | 2.8, **1.4, 1.3** | 1 |
| A worker is frozen for 4 s | 32.2, 10.6, 10.1 | 2.8, **2.4, 2.1** | 1.3 |
| The leader is killed | 18.4, 5.2, 4.5 | 2.1, **1.9, 2.1** | 1 |
| A machine with two workers is killed | none, 9.4, 8.8 | 3.4, **2.6, 3.2** | A fifth |

| In calm | Without repairs | With them |
|---|--:|--:|
| Workers' CPU, µs an update | 35.1, 36.4, 37.5 | 35.2, 40.1, 39.3 |
| Freshness p99, ms | 4,465, 157, 118 | 1,368, 131, 136 |
| Workers' memory, bytes an edge | 78, 72, 70 | 110, 90, 84 |
| Bytes sent an update | 67, 89, 97 | 116, 148, 168 |

**So a repair is two to five times as quick as a recovery, and misses every target for its time.** It costs 5 to 10% of the CPU and a fifth to a quarter more memory. The change in p99 is within the noise.

For one worker, undoing took 3 to 28 ms, adopting 0.7 to 1.1 s, and copying results to new backups 50 ms. For the leader that took 0.3 s, probably since it was the backup of the rankings. A profile of adopting at 900,000 subscribers was flat, with no function over 4%.
There the largest piece had 1.6 times the mean of vertices and one piece was empty, and the busiest worker did 1.4 times the others' work. Even pieces, and refilling at many homes, are the first things to try.
More holders should help too, since there are 19 here and 64 on a large cluster, but that has not been measured.

A recovery wins in two ways. A restarted worker gets its own partition back, so the cut stayed at 0.12 to 0.13, where three repairs in 30 s took it to 0.16 to 0.18 and the machine's to 0.20.
And it needs no migration afterwards: workers' memory was about 120 bytes an edge after the repairs, against 80 to 90.

`losses.sh` lost 200 workers in a row, of 7 with 30,000 subscribers, call fields and 1,000 updates a second on the local log. Twenty were freezes. All 200 were repaired in one epoch, no read or write was refused, and every verification passed.
The workers had between 286 and 344 MB together, with no trend, and the two that were spared from the last hundred stayed within 52 to 62 MiB.

## What failed

- **A survivor that settled its staged superstep during a repair dropped the lost worker's pieces,** since it went by the new term. They are now kept until a superstep of that term is settled.
- **The active coordinator stopped counting a lost worker at once,** so its standby heard more workers, and took over after every repair.
- **A spare that had become the leader was sent away** when the lost workers returned, which took a new epoch. Keeping it as an extra worker broke the simulator's check of the final size, so a returning worker stands by instead.
- **Stopping a whole cluster counted as a fallback.** Only an epoch that has a survivor counts now.

## What still takes a new epoch

A piece has one holder, and among up to 65 workers each holds a piece of every worker of another machine. So a second machine that is lost before the pieces have been copied again is not repaired.
Nor is a worker that is sick, or that only its peers cannot reach.
