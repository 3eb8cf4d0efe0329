# Refills: loading and computing only what was lost

## The problem

The core `lanes` had no repair, so every loss cost a recovery of all workers. The paged core repaired from [pieces](pieces.md), which cost 19 to 31 bytes an edge, served only a lone replica, and always moved the lost vertices, so that [the soak failed on the cut](soak.md).
[Ordering refills](ordering-refills.md) has the coordinator's half. This entry has the workers'.

## The design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the survivors go back to | The last superstep that all have staged, by undo records | The last saved barrier, held by a snapshot. All would replay seconds of log and make a full run, and a snapshot that is always open copies each list that changes |
| How a lane is undone | Each write of the store notes what it replaced, and undoing makes the opposite writes. Freed slots come back in reverse, so every vertex has its old slot, and the programs' tables need no translation | Undoing by ids, through the editor. It would not bring back counts of common neighbours, loud bits or slots |
| The ledgers | Counted again from the store, which also checks the undoing | Undo records for the timing wheel and the notes. The count runs while the lost share is loading |
| What a tail is | The journal's own entries, sent to one holder in the commit exchange | The calls themselves, which only a shard with its window and all homes could replay |
| What it follows | The owner's own *chain* of saved objects, which it names to the holder | The newest listed checkpoint. After a repair that needs a new base from every worker, and until then the tail would grow for minutes, or the next loss would take an epoch |
| A store that is out | The holder of a lone replica copies the chain to its disk, from its owner's cache or from the store | Nothing. Pieces had survived such an outage, and a scenario says so |
| Computing the lost vertices | The full run's own code, with a flag in the heads that leaves all others out. Their mirrors start from zeros, and end as they were | A second set of phases, as the paged core has |
| A full run that is under way, or a program that converges | The graph is undone all the same, and the refill computes every vertex and drops the rows | A new epoch, as on the paged core |
| Sharing without a stand-in | The holder loads the share into lanes, and sends it as migrating vertices | Each heir loading all of it to keep a part. The format has no parts by community |

Nothing that is a difference may leave a refill, since the survivors have it already. So it sends no totals, no members to groups that survive, and no votes to hubs that survive. A tie across the border takes its count of common neighbours from the end that survived.

**What is checked.** The survivors' counts and checksums must be those that they settled. The loaded share must have the seal that its tail ends with. Edges, owners and activities must balance, and equal the stable superstep's.
Each side of the border checks the other's places, which no checksum has. The last round now keeps a running checksum of the outcomes, which the refill must find again. Any failure takes a new epoch.

## Measured

All of this is from single runs on eight cores of a machine whose load was 45 to 70, in the profile `fast`, with `suspicion` and call fields. It is of the first build, before the three changes below. The runs of `refills.sh` were cut short during their verification, after the graph's checksum had been found right.

| Workers and threads | Subscribers in a share | Updates a second | Worst freshness with a stand-in | With sharing |
|---|--:|--:|--:|--:|
| 20 of 1 | 250,000 | 30,000 | 4.8 s | 5.5 s |
| 4 of 8 | 1M | 50,000 | 9.6 s | 14.5 s |

| A stand-in's seconds | Fetch | Base | Deltas and tail | Check and count | Compute | Results |
|---|--:|--:|--:|--:|--:|--:|
| 250,000 on one thread | 0.13 | 1.0 | 0.07 | 0.33 | 2.6 | 0.36 |
| 1M on eight, two refills | 0.1, 0.3 | 1.9, 1.8 | 0.15, 0.19 | 0.48, 0.46 | 4.3, 3.8 | 2.1, 2.4 |

**So both targets are missed: 3 s for the first row, and 45 s for a share of 36M, which these figures put at minutes.** A stand-in computes its whole share by itself, which takes as long as a full run does, since there every worker computes its own at the same time. Leaving the survivors out spares their CPU and the links, and shortens the stall only when they share.
The cut stayed where it was: 0.220 and 0.224 in the first row, and 0.151 and 0.162 in the second, each after both losses.

A tail took about 200 bytes an update, which was half to two thirds of all that workers sent. The longest was 14 MB, at 18,000 updates a second a worker, and is kept twice. One was 31 MB in the first row, probably after placement or sharing. Undo records took about 4 bytes an edge in the replay of 200,000 subscribers. Their CPU was not measured.

Three changes followed:

- **Tails are compressed,** by zstd's first level.
- **A stand-in takes in its results on another thread** while it computes, and prefetches for that.
- **A phase that the pool has not seen starts on every thread.** It used to start on one, and call for help after a whole lane. Nearly all phases of a load or a refill are such, so each took at least twice as long as it had to.

One run of each build, with a share of 400,000 on three threads and three busy cores, gave these. The builds differ by other commits too, and the last two changes were not measured apart.

| | Before | After |
|---|--:|--:|
| The stand-in's refill, in seconds | 5.4 | 3.2 |
| Of that, loading and counting | 1.8 | 1.1 |
| Bytes of tails for an update | 204 | 126 |

## What is left

- A base is now [decoded on all threads](decoding-a-base.md). Fetching is not overlapped with that.
- Saving the values and the counts of common neighbours with a base would spare most of the computing, but a checkpoint has never held a computed value.
- One thread orders an orphan, and one worker sends all of it. With 10M subscribers that had not ended after 163 s.
- Every worker writes a base after each repair, though its chain goes on.
- A stand-in holds no tails until its first superstep, so the loss of a worker whose holder is being refilled takes a new epoch.

## How it is tested

The differential test of the rounds goes on for a part of a superstep or a migration, undoes that, and loses workers, at times twice over. Every later superstep must equal a plain run. The simulator plays the scenarios of repairs with their own limits, and two new ones: losses during full runs, and three losses in a row while the store is down.

The simulator found two faults of the whole, and none in undoing or computing:

- **A stand-in kept its rank's buckets even on the machine of their other holder,** so the loss of that machine lost both copies. Such buckets now get another backup.
- **A change of programs sent away the spare that had refilled a rank,** and so reloaded the graph.

Seventeen bugs were planted, and run against the tests that name them. Fifteen were caught. The other two are not kept: one that put a tail's entries in twice passed 20 seeds, and one for stream time failed only by an overflow that it had made itself.
