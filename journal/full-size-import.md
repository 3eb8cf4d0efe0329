# Importing the full size

The aim is that 400M subscribers, as two replicas of 56 workers, are served within ten minutes of the first row. A week's window makes that 6.4 billion rows, or 115M for each worker.
A tenth of it had taken 239 s on nearly as many machines, and no worker had ever held more than a million subscribers.

## What would have stopped it

These were found by reading, and by importing 14M subscribers into two workers, which gives each its real share.

| | Mended by |
|---|---|
| A gateway let a first import run 100M rows a worker ahead, which was sized for one row an edge. The rehearsal came in two pieces | 250M |
| Under a `memory_limit` each row was charged 224 bytes, which is eight times what it takes | [Charging for the graph](#admission) |
| A worker that was slower than the rest for ten seconds was left out, and the import began again. Loading makes some machines so for minutes | Workers report only failures during a first import |
| Chunks took 18 bytes a row, so 115 GB, and each is read six times | zstd, which leaves 5.6 bytes of the generator's rows. Calls in the order of their times will compress less |
| Fourteen loaders had 112 chunks on their way, and a token may have 64 | Four each |
| Verifying a windowed run generated the whole graph again, while the cluster stood idle | `--fingerprint-only`, beforehand |

No count overflowed. The partitioner numbers its nodes and a part's load in 32 bits, which is enough for four billion vertices, and for twenty times these workers' loads.

## Where the time went

Seconds of one worker's processor, for 7M subscribers, in release builds on a machine with four or five runnable threads for each core. Its caches and memory were shared as badly, so a tenth means nothing.

| | Preview | Plan | Loading | Ordering | The full run |
|---|--:|--:|--:|--:|--:|
| Before, for the nine tenths of the rows that came in the first piece | 69 | 58 | 180 | 22 | about 45 |
| After, for all of them | 51 | 52 | 153 | 24 | 42 |

Generating a row takes a loader 0.7 µs, and checking and storing it takes a gateway 0.2.

Nothing large is serial: the leader only names the chunks, and packs a few thousand clusters. But an exchange is a barrier, so a machine's cores wait while its link works, and the other way round.
The test machines' links carry 110 to 240 MB a second for eight workers, so bytes cost as much as instructions.

**The planner sends only the labels that have changed.** Seventeen rounds of clustering on the second level were 63 of its 149 bytes an edge, and in most of them a tenth of the nodes move. Each batch now keeps what it last heard, and
gets a bit for each arc. The plan is the same to the last vertex, for 87 bytes (6M subscribers on 14 workers), and phone numbers are packed besides. An import also plans in batches four times as large, since an exchange among 56 workers
takes about 17 ms however little it carries.

**A chunk's rows ask for their places.** They used to pass through both homes on the way to their owners, as updates must in order to stay in order. Now the worker that reads them asks the homes, and sends each row once.

**Calls are staged, and added in the order of their vertices.** I expected this to cut loading to a third, and it took away about a quarter. Pages of adjacency were only a third of the cost. The rest is looking up each end of each row, at its home and at its owner, and those
lookups miss the cache however the rows are sorted.

Not built, with *estimated* gains at the full size:

- Homes could give out the owners' slots with the plan, so that only mirrors were looked up: about 40 s, for a second way of making a partition.
- A wave's rows could be staged while the next wave's travel: about 50 s.

Huge pages for everything (`MALLOC_CONF=thp:always`) took 12% off the processor time up to the end of loading, in one pair of runs in which the kernel could supply only half of them, and added a tenth to the memory. Workers now [collapse their filled pages](update-cost.md) instead, which the run below had and this table did not.

## The run

It was [served after 865 s](runs/benchmarks.md#two-replicas-of-the-full-size), where I had estimated 730 from a run at 40M that took 112. Seconds, for the quicker replica:

| | Preview | Plan | Loading | Ordering and the full run |
|---|--:|--:|--:|--:|
| 40M on 42 workers | 28 | 36 | 32 | 13 |
| My estimate for the full size | 170 | 180 | 265 | 115 |
| The full size | 150 | 243 | 332 | 138 |

A worker's processor was busy for 420 to 460 s in all, so **even an instant network would have left little of the ten minutes.** Each exchange also waits for the slowest of seven machines, and a small loop took from 0.29 to 0.67 s on them.
The preview kept pace with the loaders, which ended after 117 to 152 s. I had moved them off the workers' machines, where they were a quarter of the links' traffic.

The cause of the miss is thus that computing and sending take turns, and no one phase is at fault. The two ideas above would come to about 775 s. To meet the aim on these machines, the two would probably have to be overlapped in planning as well as in loading.

Three things were not as I had expected.

- **There were 1.86 mirrors for each vertex,** where a sample of the graph had given 1.34 for 40 workers. The admission's prices still came to the settled size, so a mirror must cost less than they say.
- **The plan balances load, and knows nothing of mirrors.** So placement began by moving half a percent of the vertices, as soon as both replicas were in step. That pass copies the partition, and took single workers to 1.32 times their size, which is the one peak over the aim.
  A plan that counted a hub's mirrors as load might spare it.
- **The stream was the easy part.** Workers were busy for a quarter of the time, and freshness p99 was 222 ms, against 167 for a tenth of the graph in calm.

## Admission

A first import must be acknowledged whole before any of it is applied, and what is acknowledged must fit. But the same vertices and edges take three times as much if the graph does not divide, and no gateway can know that.

| Option | |
|---|---|
| Allow for the worst | Safe, but it refuses over half of a graph that fits |
| Let the importer declare its cut | One writer's lie stops the cluster |
| Plan what has come, report its size, and take more | Each round closes a quarter of the gap, so six plans or more. And a prefix says nothing of the rest |
| A setting, by which the operator vouches for the graph | The defaults would refuse the import that the product is for |
| **The worst for small workers, and a call graph for those of 2 GiB or more** | Chosen. Pieces cost a small cluster seconds, and a large one hours |

So a graph without communities that nearly fills large workers is acknowledged, and then does not fit. They stop within their limits and ask for more workers. No graph was in use, and nothing is lost, but it is an exception to the rule
that whatever is admitted can be applied. [The setting has since been chosen instead](bugs/unplaceable-import-does-not-fit.md).

Gateways count vertices and pairs of neighbours in two HyperLogLogs, which a chunk's record carries. My first prices had only those and the mirrors, and random rows showed that to be too few. With a limit of 256 MiB:

| | First prices | With long lists and heavy edges |
|---|---|---|
| 30,000 numbers with 1,600 contacts each | Acknowledged, and never shown; 293 MiB | 7.4M edges in the first result; 255 MiB |
| The same with 100 calls a row | The same; 294 MiB | 2.3M; 235 MiB |

Sparse random graphs and calls between strangers peaked at 133 to 240 MiB under the first prices, which were nowhere higher.
