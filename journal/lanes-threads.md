# Two cores, and the threads of a worker

All figures are from a busy virtual machine, with call fields and `suspicion`.

## Choosing a core

`Driver` sees one trait, `Core`, as an object, so the worker is compiled once. Behind it, the paged core gives the replay's three states as before. Repairs reach it by `as_paged`, which goes when that core does.

`core` is a worker's setting, and counts as part of its build. The other option was a setting of the cluster, in each epoch's claim. That would have changed the control log's format for a choice that is meant to go, and needed new records for a shadow to differ. As a build it needs nothing new: an epoch never mixes builds, and trying a release on a shadow already compares two.

## Lanes and exchanges

Workers may have different numbers of lanes. So a sender addresses workers alone, and the receiver spends one phase in which each lane decodes an equal share of the messages and mails it on. Addressing lanes directly would save that phase, but every worker would have to know every other's lanes, and each pair of them would have up to 1,024 buffers.

The wrapper that hands each lane its `&mut` item has no `unsafe`: each item is behind a lock that is taken once. The pool has one such block.

## The pool

The prototype pinned its threads, gave each its own lanes, and spun for 2 ms. Unpinned, one of its runs took 115 µs an update, since every phase waited for every thread.

Here a lane belongs to whoever claims it, and the caller claims too, so a phase never waits for a thread that has not begun. A wait spins for 20 µs and then sleeps. With 12 threads on 3 cores, the replay took 9.7 and 11.6 µs of CPU an update at 1,000 a superstep, and 6.8 and 7.5 at 10,000, where one thread took 6.1 and 4.2. By the clock it was still quicker than one. Pinning the threads of a real cluster from outside gained nothing: 45 ms of freshness at the median, against 37.

**How many threads a phase gets.** Waking a thread costs about 20 µs on this machine, so a phase gets one for each 100 µs of its work. The question is how to know that work beforehand.

| Three threads, µs an update: CPU / clock | 100 a superstep | 1,000 | 10,000 |
|---|--:|--:|--:|
| One thread | 6.9 | 6.1 | 5.0 |
| A mean over the last eight phases | 13.4 / 12.2 | 11.4 / 8.3 | 7.4 / 3.6 |
| **What the same phase took in the last supersteps** | 10.3 / 9.4 | 8.8 / 4.9 | 6.1 / 2.5 |

These are medians of three alternate runs of the replay, on one worker with 100,000 subscribers. The builds also differ by ten other commits to the core, so the CPU is not the pool's gain alone. Clock over CPU is: it fell from 0.73 to 0.56, and from 0.49 to 0.42.

The mean failed because a superstep has a few long phases among many that are nearly empty. So a long one began alone, and called for help only after its first lane. A phase is now known by its closure's table of methods, and by how often it has come in this superstep, since round 1 has far more work than round 4. Calling for help after a slow lane remains, for surprises.

At first a caller that had lost its core, and ran no lane, took the phase for a short one. The next then got too few threads, which hung a test that needs them all.

Small supersteps still cost more on three lanes than on one, though they stay on one thread: each lane has its own lists and mail.

## Real clusters

These ran once each, unverified, with a million subscribers, 8 writers and the local log. Eight cores held everything, the gateways and the load too, so threads waited for a core for up to half of their time. Only the CPU says much.

| Core | Workers × threads | Updates a second | Workers' µs an update | Freshness p50 / p99, ms |
|---|---|--:|--:|--:|
| `paged` | 4 × 1 | 182,000 of 200,000 | 20.0, at 220,000 a superstep | 2,320 / 3,686 |
| `lanes` | 4 × 2 | 203,000 | 17.5, at 42,000 | 371 / 769 |
| `lanes` | 2 × 4 | 298,000 | 10.8, at 290,000 | 1,657 / 2,916 |

The last one's supersteps took 0.8 s, so the [cap on them](superstep-size.md) did not hold there. Neither did it on the paged core, at 1.1 s. Presumably larger portions went over a third faster; that was not looked into.

The very first run had a median freshness of 1.3 s, while its workers used 1.5 cores of 8. The same build and options gave 37 ms minutes later. The machine's load average was 34 at the time, but the cause was not found.

## Testing

The simulator gives each run of a worker one to five lanes, which take turns in a seeded order. Only the pool escapes it. Its stress test runs six pools at once, of up to 32 threads, in phases whose lengths straddle the spin.

Having `testkit` judge programs on both cores found at once that a converging program published a row for a vertex that had just vanished, which 1,000 seeds of the differential test had not.
