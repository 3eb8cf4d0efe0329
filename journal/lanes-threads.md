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

Small supersteps still cost more on three lanes than on one, though they stay on one thread: each lane has its own lists and mail.

## Real clusters

CLUSTERS

The very first run had a median freshness of 1.3 s, while its workers used 1.5 cores of 8. The same build and options gave 37 ms minutes later. The machine's load average was 34 at the time, but the cause was not found.

## Testing

The simulator gives each run of a worker one to five lanes, which take turns in a seeded order. Only the pool escapes it. Its stress test runs six pools at once, of up to 32 threads, in phases whose lengths straddle the spin.

Having `testkit` judge programs on both cores found at once that a converging program published a row for a vertex that had just vanished, which 1,000 seeds of the differential test had not.
