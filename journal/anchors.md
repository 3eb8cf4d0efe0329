# Anchors: coordinators witness both logs

**Partly superseded by [without-witnesses](without-witnesses.md).**

The witnesses have since [been deleted](without-witnesses.md).

## The problem

A log that loses its end looks like one that never had it. To tell the two apart, release 0.1.0 put a *receipt* for each write and a *milestone* for each superstep in the store.
If the store took half a second, workers' disks stood in for it. A start asked the store, or else some worker. Those two sets need not meet, and each fix left a narrower case:
six bugs were open at the end. Every write and superstep also waited for a put.

## Options

| Option | Outcome |
|---|---|
| Mend the cases one by one | Tried for several rounds, as `bugs/` tells. The code grew to 2,463 lines in 18 files |
| A note on the gateway's own disk | No start can wait for every gateway |
| A note made beside the append | A crash leaves the same bytes as a loss |
| Raft in the place of Kafka | It trusts its disks too, so the logs would still need a witness |
| **A majority of fixed witnesses** | Chosen. Any two majorities meet, so starts, outages and late witnesses need no rules of their own |

## Decisions within it

- **The running checksum is a sum,** of a hash of each position and record. Witnesses begin to read at different places, after a trim or on an empty disk, and a chained hash would need a common origin.
- **An anchor covers a range,** from the last declared record with updates, and 64 records at least. The last record alone would not do: meetings are all alike, and a retry can land where its original was.
- **A witness votes from what it has read in one chain.** A trial that looked records up anew vouched for a log that had been swapped.
- **The declaration is anchored, and the completion is not.** Every later epoch goes on above the highest declaration, so a shown number and cutoff cannot go back. The wait then runs while the workers compute.
- **A leader has its records confirmed before it declares.** A declaration binds every later epoch, so one made of a lost write's rival would keep the right log from being put back. This vote waits for no sync.
- **A witness syncs nothing while either log is in doubt.** Otherwise it would anchor the halt itself, and refuse the operator who puts both logs back.
- **A witness enrols in the control log.** One with an empty disk then knows whether it has forgotten something, and needs a majority without itself, or is new. That one rule starts new, restored and upgraded clusters.
  An old disk cannot be told from a sound one. To distrust every disk would stop a restart while one of three is down, so such a witness hears a majority and everyone who answers within a second.
- **A witness that finds a loss stays up,** since the others must hear of its anchors, and `rebuild` needs its records.
- **Numbers leap by the lower median of the workers' clocks,** and never beyond 2^52. Among replicas a leap ends the other epochs, so it is made only by a coordinator under which nothing has run yet.

## What failed on the way

- The first catch-up ended with the first majority. In one seed of 30, a witness with an old disk and one that lagged agreed on a short log while the third was still reading its disk. Hence the second of patience.
- Only the epoch that leapt took the whole update log. In one seed of 30, the other replica was first to show a superstep, with a higher number and a lower cutoff.
- Racing a witness's six loops in nested pairs overflowed the simulator's stack. They are boxed.

## What it costs

Release builds of `7669cd4`, from before receipts, and `0285f22` took turns on a quiet machine of 32 cores, with the seeds 9100 to 9102. Every run passed its sampled verification. Latencies are in milliseconds.

    tidewater bench --log kafka --workers 20 --subscribers 5000000 --window 7d --programs suspicion --writers 8 \
        --bulk --settle 15 --rate 200000 --reads 20000 --duration 20 --verify sampled

| | `7669cd4` | `0285f22` |
|---|--:|--:|
| Freshness p50 | 81, 80, 87 | 141, 130, 131 |
| Freshness p99 | 290, 186, 225 | 357, 270, 253 |
| Acknowledgement p50 | 24, 24, 27 | 28, 28, 29 |
| Acknowledgement p99 | 71, 62, 95 | 69, 66, 66 |
| Supersteps | 538, 560, 526 | 256, 282, 280 |
| The workers' cores | 10.0, 10.0, 9.7 | 9.6, 9.6, 9.1 |
| The coordinators' cores | 0.1, 0.1, 0.1 | 0.7, 0.7, 0.7 |

**So anchors did not bring freshness back to `7669cd4`'s: the median is 1.6 times as long.** We had blamed the receipts alone, and that guess was wrong. The cause has not been isolated, since the commits are far apart.
A superstep takes 71 ms where it took 37, though the cadence is the same and the workers are no busier, so they are waiting. The likeliest cause is the chain of waits after the cutoff is fixed:

| | `7669cd4` | Now |
|---|---|---|
| While the workers compute | Append the declaration | A vote on the records, the same append, and a vote that waits for the witnesses' fetch and sync |
| Afterwards | Nothing | One more exchange, and the append that [completes the superstep](bugs/superstep-goes-back-across-gateways.md) |

Each of those appends also asks Kafka's leader about the topic. A fixed wait counts more than once, because more updates gather during it. [Overlapping the last two waits with the next superstep](superstep-chain.md) wins most of it back.

**The anchors' own share is about a tenth.** `4e79d53`, which had receipts, and `9fdb9ca` took turns on the same workload:

| | `4e79d53` | `9fdb9ca` |
|---|--:|--:|
| Freshness p50 | 112, 113, 106 | 140, 123, 125 |
| Freshness p99 | 323, 229, 249 | 369, 249, 358 |
| Acknowledgement p50 | 25 | 28 |
| The workers' CPU, in seconds | 174, 166, 169 | 194, 174, 189 |
| The coordinators' CPU, in seconds | 1.2 | 14 |

**The store is off the path.** With `0285f22`, four workers, the local log, 200,000 subscribers and 20,000 updates a second:

| | A folder | An S3 that takes 30 ms |
|---|--:|--:|
| Freshness p50 | 21.1, 21.2, 22.0 | 20.3, 21.0, 21.6 |
| Freshness p99 | 34, 33, 35 | 33, 34, 35 |
| Acknowledgement p50 | 5.7, 5.5, 5.6 | 5.3, 5.4, 5.5 |
| Puts a second, with checkpoints | | 3.9, 3.8, 3.8 |

On the local log the three coordinators took 1.7 to 2.0 cores between them, which is more than on Kafka at ten times the rate. That has not been looked into.

Each coordinator reads both logs, and syncs them to its disk. The store gets one put, one listing and one delete a second while anything changes.
The guards are 2,189 lines where they were 2,463, or 1,887 for 1,992 without their tests. That leaves out the witness's disk, which the rebuild of logs needs.

## What pauses now that did not

- Writes, supersteps and operators' orders, while most witnesses are away. They used to go on with no coordinator at all. Reads go on.
- With two coordinators and one down, every write and superstep waits for a put and a listing. If that one is frozen, it waits a tenth of a second more.
- A coordinator that has lost its disk does not vote while another of three is down, or, of two, while the other or the store is. Those two may have been the majority for a write, so going on would make the log its own judge.
- A coordinator's start takes a second longer while another is down, and two while the store hangs.

## What is left

- Logs that go back together with every witness within reach. Only the writer can tell, by the header `Tidewater-Write`.
- When most witnesses are new or have lost their disks, they went by the store, which is a second behind. [They now wait for an operator](witnesses-that-cannot-know.md).
- A late anchor whose record is trimmed or damaged, and which no witness has either, counts as agreement. A sound log with that damage has the same bytes, so doubting it would halt a sound cluster for a record that a checkpoint holds.
- Among replicas, a stream of over a thousand records a second outruns the clock, and a leap then raises nothing.
