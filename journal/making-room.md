# Making room on the witnesses' disks

## The problem

A witness frees space after a checkpoint, which needs a superstep, which needs room on that witness. So [full disks stayed full](bugs/full-witnesses-never-make-room.md).

## The rule

New writes stop while there is still room for the work that frees room. The margin is a fifth of the disk, and at most 512 MiB.

| Free | The witness |
|---|---|
| Over two margins | Keeps what any kept checkpoint needs |
| Under two | Keeps what the newest whole checkpoint of each serving replica in step needs, and compacts segments that hold mostly old updates |
| Under one | Also objects to new writes, and compacts segments that hold mostly old control records |

In each case it first lists the store, and goes only by a control state that its own disk or a majority has. A gateway asks for a majority with room every second, and at once when a vote tells of a disk at its margin.

## What lost

- **Dropping the oldest records.** All witnesses fill together, so all would drop the same ones, just when no checkpoint has them.
- **Trimming behind only the best replica.** It may be disputed later. So one that is in step and saves nothing still stops writes in the end, with an alert.
- **A timer for how long a replica has been down.** The disk is the timer: its records are kept until they are in the way.
- **A margin alone.** Reads and idle supersteps go on logging control records, which would use it up in a long outage. Deleting whole segments is not enough either, since meetings and moves of stream time put a few updates into each.
- **Compacting only to drop control records.** On a real disk, a young control log with no snapshot kept every segment of old updates.
- **Requiring a whole checkpoint, and nothing more.** In 2 seeds of 12 the store had lost an object of the newest, writes had stopped, and so no further checkpoint came. Hence the leader's inventory.

## What is left

- Writes in flight can overshoot a small margin, and someone else's files can fill the disk. If most disks are then quite full, with nothing behind a whole checkpoint, an operator must make room.
- A witness that was full writes its backlog in one sync of up to 64 MiB, and needs that much room. It also always keeps the last 64 records of each log, which its anchors cover, and its open segment of up to 32 MiB. A disk with less than that above its margin stays at the margin.
