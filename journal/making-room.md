# Making room on the witnesses' disks

**Superseded by [without-witnesses](without-witnesses.md).**

## The problem

A witness frees space after a checkpoint, which needs a superstep, which needs room on that witness. So [full disks stayed full](bugs/full-witnesses-never-make-room.md).

## The rule

New writes stop while there is still room for the work that frees room. The margin is a fifth of the disk, and at most 512 MiB.

| Free | The witness |
|---|---|
| Over two margins | Keeps what any kept checkpoint needs |
| Under two | Keeps what the two newest whole checkpoints that share no object need, for each serving replica in step. Leaders save further bases. It deletes copies that it has set aside, and compacts segments that hold mostly old updates |
| Under one | Also objects to new writes, and compacts segments that hold mostly old control records |

In each case it first lists the store, and goes only by a control state that its own disk or a majority has. A gateway asks for a majority with room every second, and at once when a vote tells of a disk at its margin.

## Making room needs no room

Four later stops had one cause: some step of making room still needed room, on this disk or for a vote. Now a witness needs only its own disk and the store.

- If it can neither sync the control log nor get a vote, it goes by the state that its own copy folds into, which is what a rebuild would see.
- A backlog is written in slices of at most a segment, the control log's first. Updates that checkpoints stand in for are left out.
- It reads from the bases the counts of parts that earlier releases did not log.
- Of anchors that it cannot yet replace, it keeps only the updates that an anchor at the same place would cover now.
- A segment that is needed only for control records is compacted in place if no draft fits.
- If even the smallest sync fails, it moves its oldest updates to `spilled/` in the store, a backlog's too. A rebuild reads them there, and the collector deletes them.

## What lost

- **Trimming behind one checkpoint as a last resort.** The second may never come, and one damaged object then loses everything since the first base.
- **Each witness dropping another third.** A lone witness has no share to drop, and a third may not cover a whole segment.
- **Dropping the oldest records.** All witnesses fill together, so all would drop the same ones, just when no checkpoint has them.
- **Trimming behind only the best replica.** It may be disputed later. So one that is in step and saves nothing still stops writes in the end, with an alert.
- **A timer for how long a replica has been down.** The disk is the timer: its records are kept until they are in the way.
- **A margin alone.** Reads and idle supersteps go on logging control records, which would use it up in a long outage. Deleting whole segments is not enough either, since meetings and moves of stream time put a few updates into each.
- **Compacting only to drop control records.** On a real disk, a young control log with no snapshot kept every segment of old updates.
- **Requiring a whole checkpoint, and nothing more.** In 2 seeds of 12 the store had lost an object of the newest, writes had stopped, and so no further checkpoint came. Hence the leader's inventory.

## What is left

- Only updates that a superstep has declared are moved to the store. So a backlog that no worker has read, and that is larger than the disk, waits for a worker.
- [Nothing is moved to the store before the cluster's first checkpoint](bugs/witness-cannot-spill-before-the-first-checkpoint.md).
- A witness always keeps the last 64 records of each log, which its anchors cover, and its open segment of up to 32 MiB. A disk on which other files leave less than that above the margin takes no writes.
