# The drill

## The problem

The figures for 400M subscribers came from ten calm minutes with `fraud`. The new target is an hour with fields and the shipped score, a surge, single reads, and the loss of machines of every role.
`bench` could send from one machine only, harm only local processes with signals, and give percentiles only for a whole run.

## Sending and judging

| Question | Options | Choice |
|---|---|---|
| Percentiles of several senders, outside the surge | A histogram for each second, about 50 MB an hour. Counts over each limit, which give a verdict and no figure. A histogram for each period | Periods: steady, surge and overtime, by when a request was due |
| The small drill | `up` and signals, which cannot cut a node off and would leave the scripts for many machines untried. Those scripts in namespaces | Namespaces. One run tests both |
| Drawing faults | From all machines alike, which spares a coordinator in about half of all hours. One of each role, and the rest from all alike | The second |
| The expected graph | All of the stream's edges in one map took 10 GB for 124M updates, and the drill has ten times as many | One substream at a time, against its own share of the base graph, in passes of at most 28M calls |

The judge fails a run that lacks any condition of a drill, and says in what it was smaller. Redundancy has returned when every replica is in step, every gateway answers, and the status says that any zone could be lost.
The status knows nothing of the store's copies or of Kafka's controllers.

The store has two copies in two zones, since SeaweedFS writes only where all copies are up. It has a master and a filer in each zone.

## An import is too large for the log's disks

Each chunk is [copied into the log](bugs/import-lost-with-a-copy-of-the-store.md), and so onto every broker and witness, until a checkpoint holds the whole import. 2M subscribers with fields made 402 MB of chunks, so 400M make about 85 GB, and the machines have 32.

- **Instalments, with a trim between them.** Only the first is placed by the partitioner, and each costs a full run and two bases. Not built.
- **A switch that leaves the copy out,** `imports_in_store_only`. The rows are then only as safe as the store, as they are anyway once the log is trimmed. Chosen, and off by default.

The stream is large too. An update with fields takes 37 bytes, or 24 with zstd, and the log is kept for up to two bases, which is twenty minutes. With the surge that makes 27 GB.

## Where the stalls went

These are from Kafka's logs and the client library's traces. A lone frozen broker is fenced after 110 to 150 ms, and its successor leads 15 to 90 ms later. With the active controller, the election ends after about 320 ms. Three things came on top.

**Brokers drew the frozen controller.** A broker whose fetch times out asks a bootstrap server at random, and then the old leader again. Kafka's backoff does not apply, since its two timers for one request race and the wrong one wins.
So each draw of the frozen one cost 660 ms in zones, and writes need all three surviving brokers: 70% of faults reach 1.2 s, 30% reach 1.9 and 11% reach 2.5. That matches the 1,263, 1,721 and 2,337 that [were measured](fencing.md).

| Option | Verdict |
|---|---|
| A shorter `fetch.timeout` | An observer ignores it |
| Requests of 120 ms | The same tail, shorter. A controller's slow sync would then cut its brokers off |
| Weighting the list towards the broker's own zone | Far worse when that controller alone is lost |
| The keeper shuts the broker's sockets | Containers forbid it |
| **One bootstrap server: a proxy in the keeper, which passes on the first answer** | Chosen. It cannot serve a listener with TLS or a login, where the tail remains |

**A watcher waited for the silent controller again.** If no broker was suspected at the very moment that the controller's limit passed, it never called an election, and Kafka's own came after 1.1 to 1.5 s.
Its renewed request also kept it from voting for 0.4 to 1.0 s after the election. A thread now does the asking.

**Each client found the new leader by itself.** A log has a reader, a producer and a client that confirms copies, and each began to search 100 ms or more after its own next request. In one trace a confirmation took 179 ms, and the append after it another 141.
A rarely used client had also learned from the last stall that waits are long, and took 0.7 to 1.1 s. The first to find a leader now tells the others.

### What the three changes gain together

Release builds on a 32-core machine that ran nothing else. Each row is one verified run of each build, with the worst freshness after each fault, in milliseconds. The changes were not timed one by one there.
The first four rows ran side by side, at 1,000 updates a second, and kept 24 cores busy. Faults came every 10 s, which probably doubled the watchers' limit: elections ended at 0.5 to 0.65 s.

| Frozen | Before | After |
|---|---|---|
| A leader and the active controller, in zones | 850, 1,564, 1,371, 1,021, 2,138, 1,532, 1,940, 948, 1,413 | 719, 742, 783, 849, 703, 771, 747, 659, 738 |
| The same without zones | 1,324, 1,021, 4,494, 1,477, 2,172, 2,352, 2,551, 2,064, 4,402 | 1,010, 837, 1,335, 818, 1,383, 900, 1,328, 1,492, 1,223 |
| In zones, with TLS | Not run | **2,863**, 1,446, **1,800**, 1,099, **1,672**, **3,374**, 1,211, **1,933**, **1,750** |
| The same, with `socket.connection.setup.timeout.ms=200` on the brokers | Not run | 1,203, 1,257, **1,620**, 1,386, 1,418, 1,287, 1,485, 1,177, **1,672** |
| A leader alone, at 200,000 updates a second | 387, 425, 421, 417, 328 | **570**, 402, 372, 338, 336 |

Bold figures still miss their aims. **Sharing the news shows no gain in the last row.** In its 570, the log was back after 223 ms, and slow supersteps took the rest.
The setting for TLS helps, and is not the default because it has not been through the fault tests on a starved machine.

## The rehearsal

One run of `drill.py --seed 4701 --seconds 270 --overtime 30` on that machine met every target: 500,000 subscribers, and 10,000 updates and 10,000 reads a second.
Freshness was 224 ms at p99, 886 at p99.9 and 1,264 at worst. Reads took 4.9 ms at p99, and all were answered. No fault seems to have hit the active controller.

| Lost | Worker | Broker | With a controller | Coordinator | Gateway | Store | Zone | The second replica |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Longest stall, ms | 340 | 446 | 281 | 258 | **1,263** | 186 | 311 | 4,168 |

Machines were away for 10 s, and redundancy returned after 11 to 18. The frozen gateway missed its own aim of 500 ms, through [a fault in the client](frozen-gateways.md) that has since been fixed.
Three smaller runs on a machine with a load average of 200 to 500 were exact too, and missed every latency by far.

**Memory grew under load.** With 8M subscribers and fields on 14 workers, it rose from 65 bytes an edge to 105 after 12 s at 200,000 updates a second, and to 160 in a surge of 1M, which left results 12 s behind. That is one run, and the cause is unknown.

## Questions that only more machines can answer

1. How many machines hold 400M subscribers with fields and the shipped score, and keep up with 1M updates a second?
2. Does one partition with five copies take 37 MB a second across zones, and do its disks hold the log from one base to the next?
3. How long does a replica of that size take to heal, and does the other keep its latency meanwhile?
4. Do reads stay within 10 ms across zones, with a hundred homes?
5. Does the store serve a recovery while one of its zones is away?

## On many machines

Both runs used `5af65ebc`, with fields, two replicas, 200,000 updates and 200,000 reads a second, a failure timeout of 4 s and `imports_in_store_only`.
The machines were virtual, at least 2 ms apart through tunnels that used their own cores, and some lost over a core to their hosts. **Neither run was verified, and neither met the targets.**

### At a tenth of the size

40M subscribers took 36 machines and 211 cores, with 48 workers on six machines for each replica. The import took 268 s.
Before the surge, one sender's latest update in each minute was 0.9 to 1.4 s late. In two minutes at 1M a second the replicas kept up with about half, and **the cluster never caught up.**
The store's six disks of 24 GB filled, so checkpoints failed. Then two witnesses filled their 8 GB, and writes stopped with that reason. The disks were planned too small.

### At the full size

There were 115 machines and 408 cores: 224 for workers (112 on 14 machines for each replica), 78 for the store, 48 for gateways, 32 for the load, 20 for Kafka and 6 for coordinators.
The stream was cut to 1,950 s, and its surge to one minute, since ten would not fit a witness's disk. The strike on both replicas was left out, as a recovery would have outlasted the run.
**The machines were reclaimed before the reports had been copied.** What follows was read during the first 1,834 s, from logs, the status and one of four senders.

The import of 3.51 billion edges took 1,514 s. A replica settled at 76 bytes an edge with a cut of 29%, and was seen at up to 97. A witness held up to 11.8 GB by second 1,310.

| Second | Event | The latest update of the minutes around it, s |
|--:|---|--:|
| 0 | The stream begins | 2.8 |
| 150 | A store machine with a filer is frozen | 1.8 |
| 370 | A gateway loses power | 1.3 |
| 600 | A coordinator is cut off | 1.4 |
| 800 | A zone is frozen | 5.5 |
| 1,000 | The surge | 27.4 |
| 1,100 | A broker is destroyed, while the surge drains | 12.4 |
| 1,350 | A broker with a controller is cut off | 9.1 |
| 1,600 | A machine of workers is frozen | 2.2 |

- **No whole minute was better than 0.86 s.** The cause is unknown.
- **One replica kept its first epoch throughout. The other was recovering at every look after the first fault.** The frozen filer made one of its workers sick, which reloaded all of them. That worker's return reloaded them again, and it reached epoch 8. Loading alone took 87 to 247 s. Repairs serve only a lone replica, and at this size two need them as well. Not mended.
- **The senders counted their reads as unanswered throughout,** as in the trial after its zone was lost. They spent six cores looking up the gateways' names: a read that times out drops its connection, and each new one began a lookup that could not be cancelled. Names are now looked up once, which has not been tried at scale. Two separate reads were answered, in 403 and 457 ms.
- The store was refusing checkpoints at the last look. That was not traced.

## A frozen store and a surge, on one machine

Single runs on four shared cores, with fields and two replicas.

- **The drill,** with 300,000 subscribers, 5,000 updates a second and a store machine frozen for 130 s across the surge, ended verified, with both replicas in step and no new epoch. Results were up to 8.2 s late. For about 70 s SeaweedFS assigned no volume, and one machine's checkpoints failed.
- **A fivefold surge of 90 s** from 14,000 a second, on 400,000 subscribers, left results 12 s late. They had caught up 25 s after it.
- **From 40,000 a second, under a `memory_limit` of 512 MiB,** results fell 43 s behind, and then no update seemed to show for three minutes, until the run was ended. The load average was up to 400. [A repeat](bugs/surge-seemed-never-to-end.md) traced that to the benchmark's own count.
