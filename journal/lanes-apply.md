# Applying updates and moving vertices on lanes

**The problem.** The prototype of the new core applied inserts on one worker. It had no mirrors, homes, moves, removals, conditional marks or freed slots, and its journal could not be loaded.
The real one had to hold the very graph that the paged core holds, write deltas that either core loads, and keep every heavy pass on all lanes. The aim was about 14,000 instructions an update.

All times are from a busy machine and the profile `fast`, and from single runs. Instructions are Cachegrind's, for an update with fields at 100,000 subscribers on one worker.

## The design

A wave takes the same three exchanges as before. Between them are these phases:

| Phase | Each lane |
|---|---|
| Sort, place callees; sort, place callers | Has a part of the directory, by a hash of the id. All updates of one edge pass the same lanes, so they keep their order. |
| Find endings | Reads every lane. It posts both ends of each edge whose calls end, with the ids that checksums and the journal need. |
| Split | Posts each update to the lanes of its two ends. |
| End calls, admit | Applies the endings, and finds or makes the slots of its ends. It posts those back, in the order in which the ends came. |
| Edit | Changes its ties, and then makes each activity anew once, for its ticks, its recent calls and its new calls together. |
| Relink | Changes its mirrors' lists. It is skipped if no cut tie came or went. |

Applying knows no program. It leaves lists of what changed, and keeps ties that have gone until the programs have counted their triangles.

**The oracle is the paged shard.** `lanes/apply/tests.rs` runs both in one worker over random histories, with 1 to 5 lanes and 1 to 5 or 112 workers. After every superstep and every move it compares the counts and checksums, each slot and each mirror's list, and replays the journal into a paged graph.

## Choices

| Question | Chosen | Lost |
|---|---|---|
| Is the directory written twice? | No. One `Directory` serves both cores, and the paged one gives it one lane, which reads messages where they are. Its table has ids and places together, so a lookup waits for memory once and not three times. | A second copy of the routing, which would have had to stay in step for conditional marks and imports. |
| Is the migrator? | No. It is generic over `Movable`. | |
| How is a slot kept out of a list twice? | Sort the list once. | A flag in the head, as in the prototype. Each costs two edits of the head's CRC, and the commit must visit every head to clear it. |
| What do deltas hold? | Today's entries, in a buffer for each lane that is appended after each phase. So old and new checkpoints are one format. | The calls themselves, which only a whole shard with its window could replay. |
| Are a placed import's calls staged and sorted? | No. Lists are edited in place. Loading took 1.37 µs an edge, against the paged core's 1.60 and 0.27 more for its compaction (1M subscribers, no fields, 4 workers). | |
| Do recent calls go in a log beside the activity? | No, and it was not built. Pins, bases, moves, the checksum of activities and users' programs all read them there, and each would have had to merge the two. The study put the gain at 1 µs. An edit that only ends recent calls now copies the rest without decoding it. | |
| In what order does a draining worker give up its vertices? | By a maximum cardinality search that goes on from step to step, on both cores. | The order of slots, which only compaction made that of communities. |

## Where the instructions went

The first version took about 24,000, of 55,100 for the whole superstep. One commit took 8,400 off the whole, with the same digest. Its parts are told apart by function, so they are rough.

| Change | Gain |
|---|--:|
| Journal entries written by hand, in serde's bytes, and patches found eight bytes at a time | 3,200 |
| The editor says what has changed, so nobody parses the old and new activity four more times | 2,000 |
| One call is added to a packed bucket by inserting a bit, and a known handset or cell is renewed in place | 1,700 |
| A tie's checksums are worked out for the one direction that changed | 900 |
| Ends of recent calls in a hash map, and not in a tree of checked keys | 600 |

That leaves about 15,500, a tenth over the aim. The paged core shares the third change.
The largest piece is now editing a tie, at 900 instructions, 3.9 times an update. No part of that stands out: 150 check the block's CRC, 110 patch it, 150 are the graph's checksums, and most of the rest finds the block again for each step.

Without fields, at 1M subscribers on 4 workers and one thread, applying took 1.67 µs an update where the paged core took 3.48.
At 4M it took 1.27 µs on one worker and 2.28 on four, of 5.29 and 9.58 for the whole superstep. An import took 2.59 and 3.23 µs an edge, of which the plan was 1.0 and loading 1.07 and 1.34.

## A partitioner on each lane

With few large workers, the plan for an import ran on one thread of each. The partitioner was already written for many peers, so each lane is now a peer of its own, and only the number of parts stays that of the workers.
On 4 workers with 8 threads, the plan took 0.40 µs an edge by the clock and 1.40 of CPU, against 0.95 on one thread. The first worker's cut was 15.4%, against 16.0%.

The adaptive policy's look at the vertices that a superstep has changed is shared among the lanes too, each with the budget that a whole worker had. Otherwise a few large workers would have kept up with a fifth of the changes that many small ones do. Its passes and offers still run on one thread. What that gains was not measured, and nor was unpacking chunks ahead.

Placed by the policy alone, 40,000 subscribers on 6 workers had a cut of 13.5% on lanes and 13.1% on the paged core.

## What failed

- **The first timing wheel had at most 4,096 lists in all,** and a vertex that left searched its own. With a window of ten minutes and 4M subscribers that was 46,000 entries for each. A reader of the code found it; no test had a large lane. Pages of 2^18 slots now keep a list at about a hundred.
- **A whole wave passed from lane to lane at once.** That took about 190 bytes a row, where gateways charge an import 128. Waves are now applied in slices of 8,192 updates a lane.
- **Several chunks of an import in one wave** would have let lanes unpack them side by side. Gateways admit an import by the memory of one chunk for each worker, so a worker unpacks its next three in the background instead, and only if it has room.
