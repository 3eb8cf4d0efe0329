# What stood between one machine and its target

10M subscribers, 200,000 updates a second, 32 cores. The first run had a freshness p99 of 1,471 ms, and the latest have 141 to 182.
[docs/benchmarks.md](../docs/benchmarks.md) lists the runs. Each step changed more than one thing, so the phases' times,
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

## What is left

The steps above reached 262 ms. [Margins](recomputation.md), [memory](memory.md) and [the log](kafka.md) came after. At `db6798e`,
on three clusters of 24 workers, a superstep's median phases are, in milliseconds:

| Updates a second | Apply | Compute | Account | Publish |
|---|---|---|---|---|
| 200,000 | 3.0 to 3.5 | 15 to 17 | 2.3 to 2.7 | 2.1 to 2.4 |
| 1M | 115 to 136 | 515 to 547 | 39 to 47 | 40 to 47 |

- **At 1M a second the workers use 16 cores of 24,** and 16 workers use 14. The rest is presumably waiting for the slowest in each
  round. The gateways, Kafka and the load take another 7.
- **Sixteen workers are as good as 24** at 200,000 a second: a lower median, a similar p99, and 86 bytes an edge. One cluster was tried.
- **A cluster's first second** is its worst, at 0.5 to 0.7 s, of which the acknowledgement is 0.3 to 0.4. I suspect a cold Kafka.
- **About 83 s into the stream,** in all three clusters that ran so long, computing took 100 to 150 ms and freshness reached 300
  to 400. The seeds differed, so it is no burst. The cause was not found.
- **Placement** was settled in these runs. At 2M subscribers, while it is built, freshness p99 is 226 to 300 ms.
