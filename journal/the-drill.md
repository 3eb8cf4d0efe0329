# The drill

## The questions

1. Does the whole drill meet its targets on the core of lanes and the replicated log, and if not, what causes each miss? [A tenth of it](a-tenth-of-the-drill.md) cannot tell what sixty workers' barriers, a surge of a million updates a second, or an hour's bases do.
2. On five separate machines, do power cuts under load, of one and of all, lose an acknowledged write? Namespaces share a page cache, so they lose nothing unsynced. This needs only five coordinators, two workers and a sender.

The smallest cluster for the first is set by memory. The graph has 3.49 billion edges, at up to 111 bytes each, and a core comes with 4 GiB. So two replicas need 240 cores, and **the price of 220 is missed before the drill begins.**
The store may hold over 600 GB, and a machine's disk has 32, so it takes 36 machines.

## The run

**It missed every target, and the cluster stopped taking writes at second 3,115 of 3,900.** It ran once, at `2ab75584`, with the seed 9404 for the graph and for the faults, and the commands of [the manual](../benchmarks/machines/README.md) with 32 writers.

| Role | Machines | Cores | Busy on average |
|---|--:|--:|--:|
| Workers, in two replicas with a spare each | 62 | 248 | 43 |
| Coordinators | 5 | 20 | 3.9 |
| Gateways | 6 | 24 | 15 |
| The store, with two copies | 39 | 42 | 8.1 |
| Senders | 8 | 32 | 16 |

That is 334 cores without the senders. The machines were virtual, and at least 4 ms apart through tunnels that use their own cores. **Eight of the workers lost 25 to 46% of their time to their hosts,** and every superstep waits for those. So the small times below are partly theirs. The failures are ours.

The graph had 463M vertices and 3.49 billion edges. Its import took 1,495 s until both replicas were in step: 585 to upload and preview, 276 to plan, 266 to load, 306 to compute and 60 to commit. The first bases took over four minutes more. The cut was 23%, and a worker held 89 bytes an edge at rest and 115 at the end.

| | Found | Target |
|---|--:|--:|
| Freshness p50 of each sender | 984 to 1,251 s | |
| Freshness p99, p99.9 and worst | Never shown | 250 ms, 1 s, 2 s |
| Updates that were never acknowledged | 500M of 1,257M | None |
| The worst update of a second, in the first 570 s | 3.1 s at the median, and at most 6.7 | 2 s |
| Screenings answered | 96.7% | 99.99% |
| Their p50; p99, at the six senders that answered 99% | 22 to 29 ms; 0.8 to 2.7 s | p99 10 ms |
| A refill | 219 and 212 s, before catching up | In step in 45 s |

**It is not verified.** The checksum is that of the whole stream, two fifths of which were never taken, and no score was recomputed. What could be checked held: each sender saw as many updates in results as had been acknowledged to it, 551,282 screenings equalled their homes' answers, and the replicas' digests never differed. They were last compared at about second 1,135.

| Second | Fault | What came of it |
|--:|---|---|
| 36 | A store loses power | Hidden |
| 312 | A worker of replica 0 is cut off for a minute | Hidden at first. A spare refilled it in 219 s, although the worker was back after 60. The replica then **hardly gained on the stream** |
| 580 | A worker of replica 1 is destroyed | Replica 0 was still 200 s behind, so **results were up to 163 s late.** No later minute was better than 26 s |
| 856 | A filer is frozen | Checkpoints failed for a while |
| 1,135 | Replica 1's zone loses power | The replica began a reload. The log went on |
| 1,200 | The surge, for 600 s | Replica 0 applied about 270,000 updates a second from here on. The rest were refused, and their senders fell ever further behind |
| 1,411 | A worker of replica 1 is cut off | **Its reload began again,** after 270 s. The next took 206 s, and then about ten minutes to replay the log and compute |
| 1,682 to 2,513 | A store, a gateway, a coordinator, and a worker of replica 1 | Nothing that showed beside the backlog. That worker went on when it was back |
| 2,787 | A worker of replica 1 loses power | The replica had no base yet, so **it began its third reload** |
| 3,115 | | **All five coordinators' disks were full,** at 24 GB. No write was taken again. Reads went on |
| 3,063 to 3,630 | A store, and three workers | No change |

## The causes

1. **A replica placed vertices while it was behind.** Placement took 0.4 to 2.1 s of supersteps of 2.5 to 5 s. With it a replica applied 150,000 to 270,000 updates a second, and without it about 350,000. So a stream of 200,000 left almost nothing to catch up with.
2. **Even 350,000 is a third of the surge.** Workers were three quarters idle. On the one that was profiled, the thread that drives the lanes took three times the CPU of all the lanes together. Computing took 1.3 s of such a superstep, and waits at each round for the slowest machine.
3. **A refill takes most of the five minutes between losses:** 51 to 67 s to decode the base on one thread, 84 to 96 to compute, and about 65 for the rest.
4. **A recovery begins again for any loss,** and a replica can be refilled only once it has saved a base. At this size that takes longer than the time between two losses, so replica 1 never came back.
5. **The log was not trimmed.** The likely cause is that replica 1 kept its checkpoint from before the zone's loss, since it was recovering and not down. That was not confirmed. The stores of one zone were full too.
6. **The gateways' machines were full** from the start, with a third of their work in the tunnels, and two of the six lost half of their time to their hosts. The senders' readers also stayed with a silent gateway during a backlog.

My wrong guesses: I had taken the tenth's 117 s for a replica to be in step as mostly the refill, and had not measured how fast a replica catches up. I had also allowed 160 core-minutes for the checksum, which with an hour's stream was not done after 440.

[The mends](ordering-refills.md) came after this run, and [the quicker decoding](decoding-a-base.md) too. **None has been measured at this size,** since a second run would not have fitted the time or the budget. The second cause is not mended at all, so the drill would still fail in its surge.

## Power cuts on five machines

Five machines of two cores each had a coordinator and a worker, and three of them a gateway. The store and the sender had their own. The build was `412ef9d6`, and `bench --fields --subscribers 200000 --seed 9405 --writers 4 --rate 20000 --reads 500 --duration 130 --verify full` ran once.

Two single machines lost power, of which the first led the log at the start, and **all five at once did so three times.** Each cut dropped what had not been synced. All 2,617,355 updates were acknowledged, the graph's checksum was the generator's, and every result equalled one machine's. The latest update showed after 11 s.
