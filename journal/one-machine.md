# What stood between one machine and its target

10M subscribers, 200,000 updates a second, 32 cores. The first run had a freshness p99 of 1,471 ms, and the best has 262.
[docs/benchmarks.md](../docs/benchmarks.md) lists every run. Each step changed more than one thing, so the phases' times,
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

All workers wrote their bases at once, 1.6 GB in a second, and acknowledgements took up to 567 ms. They now take turns
(`c71c27b`): a base goes out at 160 to 340 MB a second. The worst acknowledgement during one was 131 ms in one run and 273
in another, so this helps and does not cure. The log should have disks of its own.

## Acknowledgements: not cured

An append to a file syncs in 0.33 ms there, yet an acknowledgement takes 35. I guessed that Kafka's two index files, which
every large batch dirties, were the cost. Median and p99, in turn on one cluster:

| `index.interval.bytes` | 200,000 updates a second | 1,000 a second |
|---|---|---|
| 4 KiB, the default | 39 / 79 | 32 / 56 |
| 256 KiB | 46 / 103, 36 / 61 | 34 / 74 |

Wrong, so the default stays. The rate hardly matters either, which points at the number of syncs. On a busier machine, the
disk took 33,000 flushes during a five-second run; the same run with its folder in memory was acknowledged in 12.5 / 41 ms,
against 25 / 126.

## A frozen gateway

The client waited ten seconds before it tried another. A shorter limit would cut off requests that rightly wait, and
sending each twice would add load just when there is too much. Now an overdue request has its gateway asked for `/healthz`,
and moves if that is silent while another answers (`0fa3092`). Results were fresh again 1.6 s after a gateway froze.

## Left alone

While a placement is built, the migration phase twice took 1.4 and 2.6 s, probably renumbering. A stream would feel that.
