# What stood between one machine and its target

10M subscribers, 200,000 updates a second, 32 cores. The first run had a freshness p99 of 1,471 ms, and the latest have 141 to 182.
[docs/benchmarks.md](runs/benchmarks.md) lists the runs. Each step changed more than one thing, so the phases' times,
which the lead logs, say more about each cause than the totals do.

## One hash, used twice

The machine was 43% idle while supersteps took 400 ms. I suspected the workload, busy subscribers, and placement. But the
workers' shares of a core fell with their *rank*: about 66%, 48% and 45% for the first three, and 35% for most. On worker 1,
taking in communities' members was 23% of the profile; on a typical one, under 2%.

A community is named after the member whose id has the least hash, and its home was chosen by the high bits of that same
hash. So the first workers gathered most communities, and would have gathered a larger multiple of their share in a larger
cluster. Homes of groups now hash once more (`1c74eb1`). The median of computing fell from 62–69 ms to 29–30, and at
400,000 updates a second the workers' shares lie between 44% and 57%. The change to the grid at 24 workers came with it.

## Rounds of placement

A round was meant to take a few tens of milliseconds. It took 78 at the median and 191 at p99, after every superstep, while
a placement was being built. Smaller rounds at all times would slow an idle cluster's building, so the lead now scales a
round to the last superstep while updates come (`fcdb036`). With 2M subscribers still being placed, freshness p99 is 216 to
253 ms. The same size was not measured just before the change.

## Bases

All workers wrote their bases at once, 1.6 GB in a second, and acknowledgements took up to 567 ms. So they took turns
(`c71c27b`), until [pacing](recovery.md#pacing-bases) replaced that: a base went out at 160 to 340 MB a second. The worst acknowledgement during one was 131 ms in one run and 273
in another, so this helps and does not cure. The log should have disks of its own.

## Acknowledgements: a wrong guess

An append to a file syncs in 0.33 ms there, yet an acknowledgement takes 35. I guessed that Kafka's two index files, which
every large batch dirties, were the cost. Median and p99, in turn on one cluster:

| `index.interval.bytes` | 200,000 updates a second | 1,000 a second |
|---|---|---|
| 4 KiB, the default | 39 / 79 | 32 / 56 |
| 256 KiB | 46 / 103, 36 / 61 | 34 / 74 |

Wrong, so the default stays. The rate hardly matters either, which points at the number of syncs. On a busier machine, the
disk took 33,000 flushes during a five-second run; the same run with its folder in memory was acknowledged in 12.5 / 41 ms,
against 25 / 126. [kafka.md](kafka.md) has what was done about that; they now take 19 ms, and 40 to 57 at p99.

## A frozen gateway

The client waited ten seconds before it tried another. A shorter limit would cut off requests that rightly wait, and
sending each twice would add load just when there is too much. Now an overdue request has its gateway asked for `/healthz`,
and moves if that is silent while another answers (`0fa3092`). Results were fresh again 1.6 s after a gateway froze.

## Where a superstep's time goes

The steps above reached 262 ms. [Margins](recomputation.md), [memory](memory.md) and [the log](kafka.md) came after. At 1M updates a
second the workers then used 16 of their 24 cores. So a throwaway build had every worker log how long it worked before each exchange.
Means over the supersteps of one run each, in milliseconds, with 10M subscribers on 24 workers and nothing else on the machine (seed 8102):

| Updates a second | A worker's mean work | More, for the slowest at each exchange | The lead alone | Exchanges | Sum |
|---|---|---|---|---|---|
| 200,000 | 9.1 | 7.0 | 1.7 | 4.9 | 23 |
| 1M | 491 | 189 | 68 | 17 | 766 |

- **No worker is the straggler.** At 1M the busiest worker of each exchange, over the run, was 8 to 18% above the mean, and seven
  different workers had that place. Within a superstep the slowest was 32 to 55% above. I had expected the lead or the ranking's home.
- **The lead's share** had been measured alone, at 65 ns an update, and [dismissed](recomputation.md#the-lead-is-not-the-limit). It was 100 or more.
- **At 200,000 a second a fifth of the workers' CPU is the kernel waking threads:** the network's for each frame, and then the computing one.

## The jump at 83 seconds

It was a base. In the slowest superstep, half of the workers' profile was the encoding of one. Storing was paced, but all 24 encoded at once,
which left no core idle. The threads have a low priority, yet at every exchange some worker was kept waiting: 13 ms, say, for 2 ms of work.

A base is now encoded a part at a time, with rests (`da2db6e`). One cluster, forced to write a base about every ten seconds, at a steady 200,000
a second. Runs of 20 s, in turn (seed 8106):

| Share of the time spent encoding | Freshness p50 | p99 | Worst | Peak bytes an edge |
|---|---|---|---|---|
| All | 79, 68 | 333, 304 | 398, 385 | 114, 109 |
| A third | 73, 78 | 197, 194 | 254, 253 | 111, 113 |
| **A sixth** | 99, 78 | 187, 169 | 248, 221 | 120, 113 |

These runs are not verified. I turned bursts off for them alone, after which the generator's checksum cannot be had; an unchanged build fails that check
in the same way. The scheduler's idle class was not tried, since on a machine that others keep busy no checkpoint would ever finish.

## The lead's time, and a fix that made it worse

Half of it went to asking, after every update, whether its block of 65,536 numbers was full. Late updates leave a compressed block in hundreds of runs,
and counting goes through them all. I first asked for the block's highest number before counting. That scans a bitmap from its far end, and on the
cluster the lead's time for an update rose from 110 ns to 290. Nanoseconds for one number, alone:

| | 1% late, compressed every 75,000 | Every 375,000 | None late |
|---|---|---|---|
| Count every time | 96 | 34 | 15 |
| Only if the highest number is the last | 157 | 123 | 97 |
| **Only if the last number is there** (`401164b`) | 35 | 22 | 16 |

## Small things

Old and new ran at once on the same cores of a very busy machine, with 400,000 subscribers a worker. The figures are the computing threads' CPU.

| | Gain | Kept |
|---|---|---|
| Prefetching for placement's upkeep (`163a40c`) | Not measured alone. Upkeep's misses had been 5% of the profile at small batches | Yes |
| Sorting a superstep's changed ties by slot (`34c5e52`) | 1% and 5% in two runs, at large batches | Yes: one line |
| Applying the edits in that order too (`6688d51`, until `2425e6d`) | 4% at large batches, the above included; none at small ones, or for an import | No |
| Huge pages, once more | 9% and 5%, for half as much memory again | No |

## A cold Kafka

A cluster's first second has its worst acknowledgement, of 0.2 to 0.4 s. The brokers use 2.8 cores in the first ten seconds and 1.4 after
two minutes, and acknowledgements improve meanwhile, which points at Java warming up. Two fresh clusters for each of these options, 16 s at 200,000 a
second, on a host that was busier in the second pass (seed 8105):

| The brokers' Java | Acknowledgement p99 | The first second's worst | Brokers' cores |
|---|---|---|---|
| **G1, as it was** | 67, 149 | 148, 176 | 3.9, 3.5 |
| G1, with the quick compiler only | 66, 128 | 114, 182 | 2.4, 2.3 |
| The serial collector | 76, 79 | 120, 140 | 3.4, 3.2 |
| That, with the quick compiler only | 144, 78 | 292, 128 | 2.4, 2.4 |
| ZGC | 104, 88 | 229, 165 | 3.3, 3.7 |

None is better by more than the noise, and the quick compiler would cost a warm broker more. Nothing was changed.

## What is left

- **Computing itself.** At 1M a second an update takes about 17 µs of a worker, and no line has a tenth of that.
- **Sixteen workers are as good as 24** at 200,000 a second: a lower median, a similar p99, and 86 bytes an edge. One cluster was tried.
- **Renumbering** in the background also starts on every worker at once, and is not paced.
- **Placement** was settled in these runs. At 2M subscribers, while it is built, freshness p99 is 226 to 300 ms.
