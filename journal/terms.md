# Terms

## The problem

Every change of workers ended the epoch, so all workers loaded a checkpoint and computed everything again. A recovery stops results for 6 s at 5M subscribers, and for 35 s or more at the full size.
A machine that failed and returned cost two. Repairing an epoch in place needs the same ground as resizing one: a set of workers that can change while their state stays.

## The design

An epoch has numbered terms, and an `Amend` record says how the next one differs. [Buckets](home-buckets.md) change hands as a term begins, and vertices follow by migration.

**When a term begins.** After a loss, an amendment must fence the old term at once, and the survivors must undo. There is no undo yet. So the old term's records count until the new term's first
declaration, and the leader names the last superstep in its plan. For a loss, three things are to be added: the fold marks the transition as declared at once, `Driver::run_term` is raced against news
from a coordinator, and the parts undo before `change_term`. The parts already outlive that future, and hops are counted anew in each term, so survivors need not have stopped at the same one.

**Each step is a term.** Workers could move buckets among themselves within one term, but readers would then need a second way to learn where results are. As it is, a proof names its term, a worker
answers only in its newest, and a reader that is refused asks again as it does after a recovery. A coordinator needs no memory of a resize, so another can finish it.

**Vacant ranks.** Every mirror names its owner's rank, so ranks never shift. The list of members holds only the present workers, since about forty places count or visit them and a dozen index by rank.
Routes, imports' chunks and the partitioner work on positions in that list. A placement policy sees a vacant rank as a worker with the mean load and no room.

**Alerts.** A history need not move with its buckets, since a feed asks every worker. It moves only when its worker leaves.

**Checkpoints** are listed with one set of workers, so a change of members gives up the one on its way, and the next barrier has a base.

**Draining** bypasses the policy. A worker gives up its slots in order, one run for each worker that stays, as a recovery shares out a partition.

## Measured

`benchmarks/placement/resize.py` ran `suspicion` on 600,000 subscribers and 4 workers at 8,000 updates a second. It added a fifth worker and then drained another. All nodes and the generator shared four
cores of a machine whose load was over 100, so **these runs say nothing about the target of 500 ms,** which has yet to be measured on a quiet machine. Both verified, refused no read, and had no new epoch.

| | Seed 7101 | Seed 7102 |
|---|--:|--:|
| Worst freshness in calm | 247 ms | 691 ms |
| While buckets moved to the newcomer, in 15 terms | 565 ms | 944 ms |
| While the policy filled it | 1,142 ms | 6,758 ms |
| While draining | 539 ms | The stream had ended |
| Cut on 5 workers, and that of a fresh import | 9.85%, 9.94% | 10.30%, 10.02% |
| Cut just after draining | 10.99% | 12.05% |
| Once placement had settled, and that of a fresh import | 10.99%, 9.59% | **9.77%, 9.74%** |

The fresh import is of the graph before the stream. If growing misses the target on a quiet machine too, look first at the pacing of migration, which raises its effort once supersteps take over 500 ms.

## What failed

- **An estimate after draining found too little to gain,** and left the cut at 1.15 times a fresh one's (seed 7101). A policy that follows a resize now refines at once, which gave 1.003 (seed 7102).
- **A full run compares each home's results with those that it replaces.** Across a term those are of other buckets, and it reported a difference. Only the totals are compared then.
- **A pin that was granted in a later term** than it was asked for in raised a gateway's floor and not its view, and a read with no wait was refused. One seed of `lost-machine` showed it.
- **A pause of migration left a spare draining for ever.** A drain that is paused now gives way to a new epoch.
- **The test of age saw 12 kB of growth.** A crash costs one epoch where it cost two, so the bounded history of epochs was not yet full in the month that the test compares with.

## What still takes a new epoch

The leader cannot be drained, since it is rank 0. A lone worker has no second copies to hand over, hash placement has no migration, and full memory has no room for a handover. A sick worker would
hold every superstep up while it drained. A worker that knows a later epoch of another replica drops this one's frames.
