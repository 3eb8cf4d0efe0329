# Status

Every target, as met, missed or not measured. [benchmarks.md](benchmarks.md) and [placement.md](../../docs/concepts/placement.md) have the runs.

**No figure for time, CPU or memory has been measured on the present code.** The fixes of [many bugs](../bugs/README.md) have since added work: a put in the store for each write and each superstep, and an exchange and an append for each superstep.
On one machine with a folder as the store, the puts alone [doubled the time to acknowledge a write](../bugs/young-write-vanishes.md), from 5 to 10 ms, and [took a write from 11 to 20 ms to show](../bugs/short-rollback.md).
So *was met* means that a target was met before those fixes, and may be missed now.

## Replicas, memory and the learned score

Unless they name `8c285ae`, the figures under Faults, Sick nodes, Placement and Speed were measured before this work, with `fraud` and one replica.

| Target | | |
|---|---|---|
| Two replicas at 40M through five harms: freshness p99 of 350 ms | Missed in two runs of three | [291 ms](benchmarks.md#two-replicas-through-five-harms), with nothing refused, and 167 in calm. Two earlier commits had 657 and 701, perhaps on noisier hosts |
| The worst update in that run at most 1.5 s | Missed in one run of three | 0.58 s, and 2.9 and 1.2 s before |
| One recovery for a harm, and in step within 45 s | Missed in an earlier run | 23 to 36 s. One harm of the earlier eight took 49 |
| Two replicas on one machine: no update over a second late through five harms | Missed | [1.1 s at 5M and 2.1 s at 10M](benchmarks.md#two-replicas-and-the-learned-score), with nothing refused. Four harms of the five met it at both sizes; the miss came as the wiped replica returned |
| A lost Kafka leader under 5 s, and a planned restart under 1 s | Was met | 4.0 s and 0.19 s at worst |
| `suspicion` at most twice `fraud`'s CPU and 1.15 times its memory | Was met | [0.96 and 0.98 times the CPU, and 0.96 and 0.94 times the memory](benchmarks.md#two-replicas-and-the-learned-score) at 10M. On smaller graphs, as shipped and trained, [up to 1.25 and 1.08 times](../score-cost.md) |
| `suspicion` at a freshness p99 of 250 ms, at 10M | Was met | [144 and 154 ms](benchmarks.md#two-replicas-and-the-learned-score), where `fraud` had 138 and 137 |
| Planning an import sends at most 200 bytes an edge | Met | 93 at 40M, where it was about 1,300 |
| At most 50 bytes an edge in memory | Was met on few workers, and missed on many | 42 on 2 workers of the real size, 46 to 52 on 4, 55 at the full size on 56, and 54 to 80 at 40M on 42. |
| Memory stays flat while the graph is replaced five times | Missed, though it levels off | [At 1M vertices a worker](../flat-memory.md#five-replacements) it was 42.5 bytes an edge after the import, and 52 at least and 61 at the median in the last two replacements. The peak was 70 |
| Peaks within 1.25 times the settled size | Missed, except by the replicas of the full size | At the full size, 1.05 in the import, 1.15 during a base and 1.21 in a recovery, but 1.32 for a single worker while placement balanced it. 1.4 on one worker [while a base is written](../flat-memory.md#what-is-left) under a stream; 1.1 to 1.3 on 4 workers; at 40M, 1.15 to 1.35 in a recovery, the most when a replica changes its size |
| At most 300 bytes sent for an update | Missed by default; was met with `--route grid` | 372 and 379 at 40M in calm, and 415 at the full size, since relays pass each byte about 2.5 times. [The grid sent 262](../update-cost.md#bytes) at 40M, at no worse a p99, in one run of 45 s |
| An update takes two thirds of `1638789`'s CPU, at 10M | Was met | [0.52 to 0.54](../update-cost.md#against-1638789) at 100,000 updates a second, but at a freshness p99 of 95 to 122 ms against 45 to 75. With a window, which that commit lacks, 0.55, 0.57 and 0.75 |
| 0.15 of differential dataflow's CPU at all three batch sizes | Missed | [0.24, 0.15 and 0.19 on one seed, and 0.23, 0.15 and 0.24 on another](../peers.md) |
| A thin stream takes two thirds of the CPU, at a p99 under 100 ms | Was met | [A tenth, at 93 to 94 ms](../exchanges.md#at-the-full-sizes-again), and barriers are 11% of the bytes |
| At 200,000 updates a second on that small graph, freshness no worse than `15e7778`'s | Missed | [p99 121 to 189 ms against 66 to 89](../exchanges.md#at-the-full-sizes-again), and a median of 38 to 43 against 25 to 31, for half the CPU |
| Gateways take no more CPU than `1638789`'s | Missed | [1.34 to 1.43 times as much](benchmarks.md#against-earlier-commits). The median and p99 of freshness were better in all three pairs |
| `suspicion` finds 75% and 15% of rings with and without a flag, and 85% and 65% once trained from flags | Missed on most kinds of network | [The figures](../../docs/concepts/scores.md#how-well-it-does) |
| An average precision of 0.4 on real calls, from a tenth of their fraud as flags | Met | 0.42 to 0.45 among labelled subscribers |
| No shape of calls costs `suspicion` ten times `fraud`'s CPU | Missed for two kinds | [15 times](../score-cost.md#costly-shapes) for an edge that comes and goes in a clique of 32, and 12 for a number whose contacts are all busy. Cliques that cross a threshold cost up to 10 |
| Two replicas of the full size on at most 14 machines, for ten minutes at a freshness p99 of 500 ms | Was met, in one run, with no spare | [222 ms](benchmarks.md#two-replicas-of-the-full-size), and 1.3 s at worst. The aim of 12 machines is missed |
| The full size is serving within ten minutes of starting its import | Missed | 865 s, and 990 for the other replica. [Workers compute and send by turns](../full-size-import.md#the-run), and each takes about half |
| The first result's cut is within 1.15 times the settled one | Met | 1.02 at the full size |
| An import of the full size is never refused by the default budgets | Was met | In that run, under a `memory_limit` of 5 GiB |
| An hour at the full size | Not measured | |

## Programs of one's own

| Target | | |
|---|---|---|
| A program that panics, or returns what does not fit, is switched off, and the others go on | Met, with a pause | [It costs the others one recovery](../failing-programs.md), in every replica at once. 800 simulated seeds, and real clusters of two replicas |
| A program that never returns is switched off by itself | Not built | It stops all results until [an operator switches it off](../finer-rules/workers.md#when-a-program-fails) |
| Catching panics costs the shipped programs nothing | Was met at run time | Their instructions are within the 3% by which runs differ. The executable's code is 16% larger, and one first build took 23% more CPU |
| One call in a unit test finds a program's mistakes, and shows a small case | Met | [All 15 that were planted](../testing-programs.md), in at most 8 steps |
| A guide from an empty crate to a running cluster | Met | [It](../../docs/tasks/write-a-program.md) was followed from a crate outside the repository, and so was its recipe for a second cluster |

## Faults

| Target | | |
|---|---|---|
| Every promise that the documents make | Missed | [The independent check](../../docs/audit.md) has a verdict on each, and the README lists the [known issues](../../README.md#known-issues) |
| The five promises under kills, freezes, partitions and lost disks, on real Kafka | Missed | The [known issues](../../README.md#known-issues) include lost data and stops under such faults. What [the checker](checker.md) and [the black-box test](../../testing/blackbox/README.md) found is mended |
| The same on separate machines, with power cuts and destroyed machines | Was met | 6 machines and 100 faults at `6271ca2`, and 11 machines before that, on a small graph |
| 100,000 simulated storms | Was met, but for two false alarms | Over four early commits, and 7,500 more after the work on speed. The alarm has been mended. Since then only the tests' own seeds have run |
| Planted bugs are caught | Not run whole | Each was caught when it was last tried, but `cargo xtask mutants` has not been run whole since the latest fixes. The early acknowledgement is planted in the simulator's own gateway |
| Fresh within 5 s of a kill, and 8 s of a freeze, at 1M subscribers | Was met | 1.6 s and 4.5 s at worst, before the work on speed |
| A one-hour soak with no difference and no drift | Not run on the present code or workload | It passed twice at `6271ca2`: freshness -3% and +9%, where 25 is allowed. [Two earlier commits failed](checker.md#the-soak), and one failure is only partly explained |

## Sick nodes, hostile clients and age

| Target | | |
|---|---|---|
| A sick worker is replaced | Missed for some kinds | On eight machines it took 12 s for 100 ms of delay, and about 35 s for a starved leader. [One slow link between two well workers](../bugs/one-slow-link-is-kept.md), and a processor that is less than about five times slower, are not noticed |
| The worst reader at most doubles freshness p99 | Missed in one pair of runs of ten | [The tenth](../budgets.md#on-a-quiet-machine) went from 88 to 435 ms, with a stall of the log that also came in runs without such a reader |
| Nothing is larger after a simulated year | Missed for sources | Sources [grow with the epochs](../bugs/each-epoch-adds-a-source.md) in which ids are reserved. The simulated year has none. It passes, with 12 KiB of slack for memory. Audit logs are kept for ever |
| A full cluster takes inserts again by itself | Missed under 48 MiB, which is now refused | The black-box test's seed 2712 showed two bugs, both mended. [It passes under 64 MiB](black-box.md#on-one-machine), but under its own 48 the leader does not always fit. The least `memory_limit` is 128 MiB, under which only the simulator and the API's tests have filled a cluster |
| An import is in a checkpoint soon | Was met at 5M subscribers | 2 s where it took 18. Not measured at 40M |

## Placement

| Target | | |
|---|---|---|
| The cut from hash, at most 1.05 of KaMinPar's | Missed on one seed | 0.96 to 1.05 on 16, 64 and 600 workers; one seed gave 1.06 |
| At most 3.5 moves a vertex | Met | 2.7 to 3.4 at 1M, 3.5 at 40M and 3.4 at 400M. Earlier, 3.6 at 26.8M and at 400M |
| Sparse graphs, churn, relocation, moves undone | Met | Narrowly on 600 workers: 1.144 after churn |
| Under drift, at most 1.10 of KaMinPar's cut | Missed in 2 replays of 48 | [Two ended at 1.11](../drift.md). Still graphs were at 1.04 to 1.09 on the last three seeds |
| Imbalance | Missed for a moment | A flash crowd reached 1.17 |
| Bytes against hash | Was met once built | 0.20 with `pagerank`, 0.5 with `fraud`; 0.72 to 0.77 if building is counted |
| Memory at most 0.65 of hash's | Missed at 1M | 0.67, of which the executable is a quarter. 0.63 at 2M and 0.57 at 5M |
| Twice hash's PageRank rate at 100 Mbit/s | Was met | About five times |
| A higher sustainable rate for `fraud` at 100 Mbit/s | Was met, with a caveat | 150,000 against 100,000 without checkpoints. With them it keeps up where hash does not, at a p99 of 1.6 s |
| Freshness p99 under a second while building | Missed at size; was met at 1M | 0.16 to 0.95 s; 1.03 s at 40M. Before graphs were planned, 2.0 at 110M and 1.6 at the full size |
| From hash under the full stream at 40M, within 1.15 times the settled cut in 8 minutes | Was met, in one run | [17.3% after 335 s](benchmarks.md#from-hash-under-the-full-stream), and 16.8% at the end. The reference, 16.6%, is from another seed |

## Speed

| Target | | |
|---|---|---|
| One machine, 10M subscribers, 200,000 a second: freshness p99 250 ms | Was met | 137 to 154 ms at `8c285ae` |
| Acknowledgement p99 50 ms | Missed in one run of four | 44 to 51 ms at `8c285ae` |
| Read p99 10 ms | Was met | 7.3 to 8.1 ms at `8c285ae` |
| 100 bytes an edge | At the limit, and missed by peaks | 98 to 100; 120 while a base is written. 91 to 105 at the full size |
| 1M updates a second within one second | Missed | 600,000 |
| A quarter of differential dataflow's CPU | Was met | 0.15 to 0.24 at `8c285ae` |
| Half its latency, in less memory | Missed at 500 changes | 0.66 and 0.83 there at `8c285ae`, since a small batch now waits for more, and 0.20 to 0.27 at the other sizes. Under half the memory |
| A full run within twice a plain loop's CPU | Missed | At `8c285ae` the rounds take 2.6 and 2.7 times, and a whole restart 3.9 and 4.0. They took 1.4 to 2.1, and 2.4 to 3.4 |
| 600 and 1,000 workers stay exact and migrate | Was met | [Lately](benchmarks.md#many-workers-floorsh-and-many-workerssh) with a third of the graph on 1,000. Importing 2M edges into 600 on one busy machine took five minutes |
| Freshness on 256 workers within 2.5 times that on 16 | Missed | 3.0 times: 407 against 137 ms |
| The full size: freshness p99 of a second | Missed in one run; was met in three of a minute | 891 and 760 ms once placed, and 523 by hash. A run that began with a stall, since mended, had 7.1 s |
| Fresh within 10 s of losing a machine | Missed | 35 s at the full size, and 26 s at 40M. Reads were answered throughout |
| The fewest cores for the load | Measured at 10M | 6 workers on 5.7 cores and in 5.7 GB. The full size kept about 24 cores busy, in 316 GB once placed and 880 at the peak of placing. It was not run on fewer machines |

## Programs that converge

The comparisons are of [one seed at 1M subscribers](../converging.md#against-differential-dataflows-loops), on a quiet machine, and count all CPU.

| Target | | |
|---|---|---|
| `wcc`, `bfs`, `sssp`, `lcc` and `kcore` are exact under deletions, migration and recovery | Met | In the simulator's storms, against networkx, and by `verify` at 300,000 subscribers after a kill under load |
| All six algorithms of LDBC Graphalytics give its outputs | Met | All 24, on a real cluster |
| A program that reaches its limit says so in every read | Met | |
| Clusters that run none of them are unchanged | Was met | The simulator's digests are the same. Freshness was not measured again |
| Components for half of differential dataflow's CPU, at 500, 5,000 and 50,000 changes | Missed at 500 | 1.14, 0.34 and 0.47 |
| Breadth-first search for half of its CPU | Missed | 2.06, 0.59 and 0.67. A cluster that computes nothing takes 1.07, 0.28 and 0.39 |
| Both in less memory | Missed | 0.73 to 1.40 times. Nearly all of it is the cluster's own, and not the programs' |
| The worst case: cutting off the giant's label or the source, and putting it back | Measured | 8.5 and 11.3 s of CPU for components, and 3.0 and 2.4 s for the search, or 0.58 to 0.78 of differential's. Each took under 2 s |

## Known to be weak

- **Recovery grows with a worker's share.** Every worker reloads and recomputes. At the full size that outlasts the 30 s for which gateways go on taking writes.
- **The full size has little memory to spare** on fourteen machines: 1.6 GiB on the fullest, in a recovery. A replica has no room for a lost machine's share, so it needs a spare.
  It has streamed for ten minutes once, unharmed.
- **A first import that cannot be placed** may be acknowledged by workers with a `memory_limit` of 2 GiB or more, and [then not fit](../finer-rules/workers.md#memory).
- **Building under a stream** is slow, and costs freshness. After a long idle spell in the middle of it, the first update can wait some seconds.
- **Memory under hash placement,** which is how an import starts unless it is [the first](../finer-rules/placement.md#imports-arrive-placed), is up to 290 bytes an edge, counting a compaction. Imports are held back only if `memory_limit` is set.
- **Slow links.** Checkpoints overflow their queues, and cost supersteps seconds. They have since been compressed, but not measured there again.
- **`verify` needs a machine that can hold the graph,** and costs about a quarter in freshness while it shares the cluster's cores.
- **A recovery can wait for the store,** for ten seconds at a time, or until it returns if the log is trimmed and no checkpoint can be read without it. With the store frozen, workers wiped and then disks full, scores stood still for 54 s.
- **On a trimmed log,** `verify` takes the oldest kept checkpoint on trust, and the loss of the control log leaves only the last backup. Data from before the present formats cannot be read.
- **Kafka on a starved machine.** Its short time limits can keep it from starting, and [one stall of four minutes](../kafka.md#a-stall-that-is-not-explained) in a test is not explained.
- **Crafted graphs delay every program of a cluster** that runs one which converges or counts triangles, and without `memory_limit` nothing bounds them. Give those [a cluster of their own](../../docs/tasks/write-a-program.md).
- **Dependencies** have been checked for licences, but not for known vulnerabilities.
- **Untried:** the Dockerfile, Kubernetes and systemd files; the dashboard in Grafana itself; real call data.

## What should come next

1. Turns that wait until a healed replica is level, and the tail of freshness on small clusters at the full rate.
2. An import of the full size in ten minutes, by computing while the links work.
3. Memory that stays flat under churn.
4. An hour at the full size. The soak has a four-hundredth of it.
