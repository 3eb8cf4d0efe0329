# Running out of memory and disk

The soak and the full size each met a resource that nothing bounded. The machine was shared for every figure here, so they are bytes and not times.

## A gateway that streams the log

The soak failed because the gateways' memory rose by 60 MiB whenever `verify` read the log. heaptrack sees nothing in a binary that has
jemalloc for `malloc`, so the cause was found by taking things away. `curl` read 180 MB of log at 15 MB a second from a gateway with 32 threads:

| MiB above idle | While it reads | Afterwards |
|---|--:|--:|
| Fetches of 4 MiB, 16 queued by librdkafka, and four batches of 4 by us | 60 to 81 | 11 to 13 |
| Fetches of 0.5, 1 queued, and two batches of 0.25 | 15 to 29 | 9 to 11 |
| The same with one arena | 11 to 15 | 7 to 8 |
| The same with no caches for threads | 6 to 14 | 1 |
| **The same with caches for blocks up to 4 kB,** and not 32 | 8 to 18 | 2 to 3 |

A reader that is behind keeps every queue full, and an export is always behind. The lead has a queue of its own, so all readers got the small ones.
Reading at full speed took 0.8 to 1.0 s either way. I had expected arenas to hold the rest, but it was each thread's cache of freed records.
Workers spent 1.6% of their time in the allocator with either cache, since their pages are of 2 kB.
In a soak of nine minutes, with its smaller records, reading the log now cost a gateway 4 to 6 MiB.

Two of that soak's verifications broke off because their gateway was killed. A download of the log now carries on from its position at any gateway.

## Imports through many gateways

Each gateway let an import run 4M rows ahead for each worker. What is logged must be applied by every later epoch, so forty of them could
log more than any recovery would survive.

- *The same limit for all gateways together* is no bound on memory: it opens again after each superstep, whatever is left. It would also have split
  the full size, at 5M rows a worker, in two.
- *Asking the lead, or reserving in the control log,* is exact, but a reservation whose append fails has to lapse, which needs a clock.
- **Counting in the log** was built. Workers report how far they are from `memory_limit`, and before it logs a chunk a gateway reads what
  has been logged since that superstep. Gateways that log at the same moment can overdraw by a chunk each.

I first allowed 330 bytes a row, as the sizing does, and the test's own graph filled its workers. Bytes a row, for 2M rows on 4 workers, by hash:

| New vertices for each row | 0.13, as in a call graph | 1 | 2 |
|---|--:|--:|--:|
| At the peak | 232 | 564 | 1,001 |
| At rest | 102 | 349 | 665 |

A gateway cannot know which vertices are new, so it allows the worst. A call graph then gets a quarter of the room in one superstep, and is
measured before it gets more. Without a `memory_limit` nothing is counted.

The price, for 22.6M edges through four gateways onto six workers, on Kafka, one run each: 21 s with no limit, and 26 s with 2 GiB each. With 600 MiB,
which the graph only just fits, it had been 22 s and a peak of 593 MiB; now a superstep takes about one chunk, and half were in after 45 s.

An audit then took workers 17 to 28% past a limit of 300 MiB, with a sparse graph, through one gateway or two. The estimate counts the new rows, and
presumably the rest is what a full run needs for the graph that was already there. The documents now ask for a third of the memory to be left over.

Batches are counted against a chunk, but are themselves held only by each gateway's own limit.

## Full disks

At the full size, machines whose disks had filled fell silent. I suspected the cache or the store, but a test had been filling both all along. It
had never filled the disk that nodes print to. `tracing-subscriber` reports a line that it could not write with `eprintln!`, to the same file,
and that panics. So a node died at its first warning, which was about the full store, and each successor at its first line.

- A line that cannot be written is now dropped.
- The cache leaves a tenth of its disk free, up to 2 GiB, and a store in a folder a twentieth, up to 256 MiB.
- An audit line that a full disk cut in two spoiled the next one. It is now taken back.
- A base could fail unseen while deltas kept the checkpoint young. The status and a metric now say when the store refuses either.

## Expiry after an outage

The first call after an outage of four days ended four sevenths of a week's graph in one incremental superstep. Nothing divided or charged that work. Of 3.0M edges on two workers 1.5M were left, and a worker of 92 MiB peaked at 218, which is 1.46 times its limit, and lost its epoch.

| Option | Why not |
|---|---|
| Move stream time over several supersteps | A superstep's results are a function of its cutoff, and one record has one cutoff |
| The leader chooses a full run by how far stream time moves | It knows only a bound, seven times the usual figure, so a short window would have had a full run every second. A follower's superstep can also meet the leap in a later wave |
| **Each worker ends a bounded part, and says whether it has more** | Chosen. It is exact, and an ordinary superstep sends nothing more. A second part makes the superstep a full run, which keeps no account of changes |

A part is a tenth of the memory limit, at 256 bytes an edge, and at most a quarter of the worker's edges. The same expiry now takes a worker of 98 MiB to 139, or 0.93 times its limit, and costs no epoch.
Both are single runs, the second of a development build. There 30,000 calls end the outage, since one alone would wait.

A full cluster also refused the calls after an outage, though they would have freed all of it. Moving stream time to the present on a refusal was the obvious cure, but one stray call would then have emptied a full graph.
So a batch whose calls are all far ahead is taken, and [waits for evidence](leaps.md) like any other.
