# A read with no floor could be older than another gateway's earlier answer

## How it showed

`superstep_goes_back_across_gateways` stops the second gateway for a moment, and reads from each in turn. In 95 of 100 pairs the superstep went back, and its cutoff with it.

## Cause

A gateway knew only what it had heard from a worker. Nothing but a client's `min_superstep` carried a floor from one gateway to another.

## Fix

A leader now logs each superstep a second time, as complete, once every worker has staged it, and nobody shows it before that record has been read back. A read with no floor
makes its gateway read the control log up to its true end, and takes the last complete superstep as its floor. All the reads that are waiting share one search for the end. On Kafka that is an append, since a deposed leader
reports an old end and does not know it. The local log has one copy, and is simply asked.

The homes or their backups always have that superstep, so the read needs no leader and goes on through a recovery. If the leader is lost between logging it and telling the workers, the gateway takes the proof to them.
A replica that is behind the floor is asked to pass it, as for any other floor. A shadow's supersteps do not count.

What lost:

- **The last declaration as the floor.** It may never complete, and reads would then stop until the end of the recovery.
- **Asking the workers.** If the leader is lost while the others have staged a superstep, nobody can say whether it was shown. Workers cannot know of a later epoch either.
- **A lease.** No promise rests on a clock.

## Test

- `a_read_with_no_floor_is_not_older_than_another_gateways_answer` and `without_the_control_log_every_read_needs_a_floor_and_0_will_do` in `crates/tidewater/tests/api/floors.rs`. The second tries every route that takes `min_superstep`.
- The simulator's `common-floor`, and three planted bugs, which 25, 38 and 35 of its 60 seeds caught. Every scenario under load has a reader that goes from gateway to gateway with no floor, and those that lose a machine require its reads to be answered.
- The checker has such a reader too, and so has every fault test.

## Cost

- Every superstep takes one more exchange and one more append to the control log, which delays its results for all readers.
- A read with no floor waits for the control log. On Kafka it stalls whenever writes do, as for three to five seconds when a broker is lost, and gets a 503 if that outlasts `wait_ms`. Such reads also add records to the control log, one at a time from each gateway.
- A gateway that is cut off from the control log, or whose Kafka takes no writes, answers only reads that bring a floor.
- Control records, requests and responses have new versions.

`benchmarks/machine/floors.py` ran three times on each of `15e7778` and `ce4c058`, in turn, on a quiet machine of 32 cores. These are the ranges of its medians, in milliseconds.
The later commit has all the other changes too, so only the difference between the rows with a floor and without is this fix's alone.

| | Local log, before | After | Kafka, before | After |
|---|---|---|---|---|
| A read with no floor, idle | 0.46 to 0.62 | 0.91 to 1.04 | 0.59 to 0.61 | 12.0 to 14.9 |
| A read with no floor, under a stream | 0.61 to 0.68 | 1.10 to 1.30 | 0.83 to 0.88 | 9.7 to 10.8 |
| A read with a floor, under a stream | 0.62 to 0.74 | 0.56 to 0.79 | 0.73 to 0.99 | 0.87 to 1.06 |
| A write, until a read shows it | 4.4 to 5.1 | 7.6 to 7.8 | 31 to 38 | 39 to 44 |

On Kafka the p99 of a read with no floor went from 2.5 to 4.6 ms to 17 to 31 ms.
