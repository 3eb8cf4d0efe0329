# A call is its id, and a writer is told what has become of it

## The problem

Four faults had two causes.

- A row that was imported and then sent by the API counted twice. Files were compared with streams by content, once in the importer and once in the feed, and neither way was exact.
- A feed's mark and its calls were two records, so a cold copy could have the first alone.
- A writer that restarted its `seq` lost every new call, and got a plain 200.
- A gateway that had not heard of a closing gave a plain 200 too. Like the last, it answered by what supersteps had told it, which is always a little old.

## The rule

Each second of call time is supplied by files or by streams. A file takes its span in the record of its first claim. The sequencer voids that record if a stream has a call in the span, and voids a batch with a new call in a span, unless the batch says `skip` or `count`. A feed's marks are closings in its batch's own record.

The rule is in the record (`Batch::imported`). One without it counts, so a released log gives the graph that it always gave. A released file holds the span of its index, whether it is found in a checkpoint or replayed.

**Streamed times are kept twice.** The plan was to reuse the set that the leader had. But that set now decides what is applied, and it was no function of the log: the window trims it, and the first release's checkpoints lack it. Two replicas, or `verify`, could then differ on whether a file's record is void.
So the deciding set has only the new records, and forgets nothing. The old one is looked at by the gateway before it logs a file, which no race can defeat, since nothing adds to it any more. The gateway also clips a span to the window, so that a long file is not refused over seconds that no longer count.

A chunk's record has its own copy of its span. The leader lowers `latest` when some rows are repeats, which a gateway and the reference do not see.

## How a gateway knows: the options

| Option | Why not |
|---|---|
| Wait for the leader after each append | It reads a record only at its next superstep, and no write would be taken during a recovery |
| Each vote carries the position of the last span or closing | This was the plan. It serves spans and closings, but not repeats. A restarted witness knows no such position, so declarations would need it too |
| That, and a batch that is not above its source's highest known id waits for the leader | Writers that share a source interleave their ids, so most of their batches would wait. And it misses a restart from a saved counter, if the first use of those ids went through another gateway a moment before |
| The witnesses keep recent ids | Exact, but every record is decoded three times on the way to its vote, in code that is to be replaced |
| Leases, as for handovers | A cluster without tokens would begin to pay for them, and they say nothing of repeats |
| **Each gateway follows the log with its own copy of `Sources`** | Chosen |

None but the last was built. It is exact for all three questions, also for two writers that race. It changes no vote, needs the leader once at a start, and goes on through a recovery. The leader and the gateway call the same functions, and the reference has its own.
It replaced the gateway's list of closed ids, the wait after a closing, the second question about feeds, the leader's recent minutes, and two requests to the leader.

A gateway begins at the log's start, so a young cluster needs no leader. If it is behind the declared cutoff at its start, or later for a second, it takes the leader's copy, which covers a trimmed, long or damaged log with one rule. A skip, an accepted loss or a restore starts it again.

## What it costs

`tidewater bench --workers 1`, with the whole cluster and the load on three cores, in the development profile. The same build without the follower and with it ran alternately, three times each.

| Load | Measure | Without | With |
|---|---|---|---|
| 200 updates a second | Acknowledgement, p50 in ms | 5.0, 4.7, 5.8 | 4.9, 4.5, 5.7 |
| | Freshness, p50 in ms | 8.7, 7.7, 10.1 | 8.4, 7.4, 9.4 |
| | Gateways' cores | 0.67, 0.63, 0.73 | 0.69, 0.64, 0.74 |
| 10,000 a second, which fills the cores | Acknowledgement, p50 in ms | 5.4, 6.2, 5.7 | 5.7, 7.4, 7.0 |
| | Freshness, p50 in ms | 109, 158, 132 | 138, 256, 203 |
| | Freshness, p99 in ms | 407, 525, 367 | 400, 509, 487 |
| | Gateways' cores | 0.74, 0.83, 0.81 | 0.85, 1.04, 1.02 |

The gateway reads a record while the witnesses read and sync it, so with cores to spare an answer comes no later. I had guessed that the CPU would not show. It does: about 65 µs a record in each gateway, of which 39 are in the thread that reads the log. On full cores that is taken from the worker.
Each gateway also reads every other's writes and the copies of imports, and holds as much of the sources as the leader. That was not measured with many gateways, or on Kafka. Admission at the leader of a consensus log would keep the exact answers, and make the follower needless.

At the main job's rate the cost does not show. This compares `5268c5a4` with `48f49903`, which has the follower and all else that was mended with it. They ran in turn on a 32-core machine, and each run was verified by its checksum and a sample:

```sh
tidewater bench --log kafka --fields --window 7d --programs suspicion --subscribers 1000000 --workers 20 --writers 8 \
    --reads 20000 --rate 200000 --duration 15 --settle 3 --bulk --verify sampled --samples 4 --seed 4711
```

| | `5268c5a4` | `48f49903` |
|---|---|---|
| Freshness p50, ms | 535, 226, 182 | 124, 298, 132 |
| Freshness p99, ms | 902, 578, 471 | 383, 724, 312 |
| Acknowledgement p99, ms | 236, 168, 150 | 116, 196, 125 |
| Gateways' CPU, s | 57, 55, 54 | 52, 59, 56 |
| Workers' CPU, s | 137, 152, 157 | 156, 150, 165 |
| Time that the host withheld the cores, s | 142, 53, 30 | 64, 83, 6 |

The delays mostly follow the last row, so they show neither a gain nor a loss. Two gateways say nothing of twenty.

A gateway that starts while the log is trimmed and no worker answers took no write until one did. It now reads the sources from the newest checkpoint.

## Clients

Only a client knows whether it is retrying, so `Written::reused_ids` is 0 after the Rust client's own retry. `write` still returns a position and logs a warning, since an error would break every program that sends a batch again on purpose.
Python used to count repeats by listing the source before and after, and lost the count if a later batch failed. Python shows one warning's words only once, so they now name the ids.

## Tests

`spans` and `closed_ids` in `api`. With the follower switched off, nine of them failed and two more hung. The simulator's `storm-spans` holds every answer against the reference.
