# The gateway, imports and `verify`

All figures are from one 32-core machine that was busy with other work throughout (its load average is given), with the
local log and four workers. They show what the design costs at worst, not what it can do at best.

## Parsing

The target was 1M CSV rows a second through two gateways, with reads under 10 ms at p99 beside it. I expected to need a
parser written by hand. The `csv` crate and `serde_json` were enough, so there is none: each format only splits rows into
fields of text, and one set of rules reads them. Bodies over 16 KiB are parsed off the threads that answer reads, on at
most half the cores.

Sixteen connections sent batches of 5,000 rows for 8 s, and two more made 1,000 reads a second (load average 70 to 77).
Every batch repeated the same ids, so this loads the gateways and the log, but hardly the workers.

| Writes | CPU of both gateways | Acknowledgement p50 / p99 | Read p50 / p99 |
|---|--:|--:|--:|
| none | 1.25 s | | 0.5 / 1.1 ms |
| 1M rows a second, CSV | 6.5 s | 3.8 / 16.4 ms | 0.5 / 4.7 ms |
| 1M rows a second, JSON | 13.1 s | 9.9 / 31.7 ms | 0.5 / 5.7 ms |

So a million CSV rows cost about 0.66 s of CPU, the log's append included. JSON costs 1.5 s, in part because it is
scanned twice: once for the rows, and once within each, so that a refusal can name its row.

## Reads on a saturated machine

In three pairs of runs, reads' p99 was worse than the baseline commit's. The code that a read passes through had hardly changed.
Repeating the pairs on five shared cores, twice each, gave no steady difference:

| | Read p99, baseline | Later | Supersteps, baseline | Later |
|---|---|---|---|---|
| 5 workers, 40,000 updates and 4,000 reads a second | 16, 12 ms | 7, 8 | 33, 23 | 224, 188 |
| 24 workers, 30,000 and 3,000 | 30, 45 | 33, 62 | 16, 9 | 40, 19 |

With 24 workers, the threads that answer reads waited for a core five to thirteen times as long as they ran. A worker's network
thread also carries the exchanges, and with more supersteps it woke up to twice as often. That is the likely cause, and not a proven one.

| Tried | Result |
|---|---|
| Computing threads as `SCHED_BATCH`, so that they preempt nobody | p99 16, 11 and 12 ms against 10, 13 and 12 |
| That, with slices of 10 ms, so that everybody preempts them | 11, 13 and 5: within the noise |
| One or two threads to a gateway, not 32 | 4.6 to 6.6 s of CPU for 100,000 reads, against 5.7 and 5.9; one thread fell behind |

A read costs a gateway about 60 µs and the benchmark about 45, with a flat profile and much of it in the kernel. Writes cost by the
request more than by the update: 200,000 updates a second take 0.3 of a core in the gateways, and 0.45 in the benchmark with its generator.
A superstep's summary, which has a few numbers for each worker, reaches each gateway once, and reads share it without copying.

## Imports: through the log, or beside it

Both are built. 7.5M rows (294 MB of CSV), two runs each, load average 260 to 590:

| | Until durable | Until reads show it | Kept |
|---|--:|--:|--:|
| Batches of 10,000, one at a time | 6.2 s, 6.7 s | 10.4 s, 12.2 s | 171 MB in the log |
| `--bulk`: chunks of 1M, six at a time | 3.5 s, 3.9 s | 12.8 s, 12.6 s | 130 MB in the store |

At this size bulk gains nothing that a reader can see, because the workers set the pace. It also moves the promise of
three copies from the log to the store. So the log is the default, and bulk is for graphs that would swamp it.

- A file is read twice, so that a bad line stops the import before anything applies. The same pass fingerprints the
  parsed rows, not the bytes, so CSV, gzip and Parquet of the same rows get the same ids.
- At first a chunk had one id, so a file imported both ways counted twice. It now [covers its rows' ids](ids.md). Giving it
  the id of its first row would have been worse: after an interrupted plain import it would be skipped whole, and rows lost.
- The gateway works out a chunk's record from the stored object, and takes nothing from the client but its name. A record
  that named a missing object would stop every later superstep.

## Back-pressure without asking anyone

A gateway knows what it has acknowledged, and hears of every completed cutoff. The difference is its own lag, in seconds
and in updates, so refusing writes needs no message and still works when the workers are frozen. The price is that each
gateway counts only its own writes: the bound on waiting updates is for one gateway, not for the cluster.
Imports are [also counted in the log](running-out.md#imports-through-many-gateways).

## `verify`

It downloads the pinned superstep first and replays the log afterwards, so that workers hold the pin only briefly. At 1M
subscribers and 7.5M edges it took 10.6 s (load average about 500). The reference alone, on 10M vertices and 75M inserts
with 8 threads, took 43 s to apply them, 15 s to lay out the graph, and 10, 6 and 4 s for fraud, CDLP and PageRank, in
8.1 GB. Applying is one thread on a hash map, and is the part to speed up if that is ever needed.
