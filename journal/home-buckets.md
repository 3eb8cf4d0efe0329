# Home buckets

## The problem

A vertex's home was its keyed hash scaled to the number of workers, so each home had one range of the hash. One worker more shifts every boundary, and about half of all directory entries,
groups and results then have another home. Only a new epoch, which builds them all again, could do that. [Terms](terms.md) need a home that changes for few vertices at a time.

## The options

| | Moves for one worker more | A look-up | Verdict |
|---|---|---|---|
| The scaled hash | About half | Arithmetic | Cannot move a part |
| Jump hashing | The newcomer's share | A loop of about ln(workers) steps | Only the last rank can leave. Not built. |
| Rendezvous hashing, or a ring | The newcomer's share | A hash for each worker, or a search | All of a share moves at once. Not built. |
| **Buckets and a table** | The newcomer's share, in steps of any size | One load | Chosen |

A loop that hashes 20,000 ids and appends 24 bytes to each one's home took this long for an id, at best of 300 runs on a busy machine. The differences are about as large as the noise.

| Workers | The scaled hash | Even buckets, by arithmetic | A table of 16,384 | A table of 65,536 |
|--:|--:|--:|--:|--:|
| 20 | 1.72 ns | 1.67 | 1.82 | 1.98 |
| 1,000 | 2.41 | 1.72 | 2.09 | 2.30 |

That loop keeps its table in the cache, and a superstep may not. So an epoch uses arithmetic until its first amendment, and there are 16,384 buckets, whose homes take 32 KiB. Shares then differ by
one bucket: 4% on 600 workers, and 6% on 1,000.

## In the control log

A claim logs no table. An amendment logs the runs of buckets that move, and a snapshot has the whole table as runs. A test holds that under 32 kB for 1,000 workers after ten machines have joined
and ten have left. Checkpoints have no table, since a recovery builds the directory again. For the same reason 0.1.0's checkpoints needed no conversion.

## Backups

A backup for each home would be simpler, but when a backup is drained, its successor would need a whole home's results at one barrier. So each bucket names its own.

Spreading every home's backups over all workers would let a repair copy from many at once. But a sender now shares one message's bytes between a home and its backup, and would have to write each row twice.
So in the end all of a home's buckets have one backup. While they are changing hands, both backups are sent everything, and each passes over the buckets that it lacks.

## What is left

- Nothing is kept in the order of buckets, so each term scans a worker's directory, groups and results. With millions of vertices a worker, that will cost more than the handover itself.
- The rankings are in the last bucket and move whole, however large they are. A home gives up its lowest buckets first, so they move only when their home is drained or its backup changes.
