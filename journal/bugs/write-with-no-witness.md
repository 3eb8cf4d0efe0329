# A write was acknowledged though nothing but the logs knew of it

## How it showed

`write_vanishes_with_every_witness`: a flag was acknowledged while the store and every worker were away. Both logs went back, its position was given out again, and a read at that position was answered without it.

## Cause

While the store was out, a gateway [asked workers to note each write](last-moment-lost-while-the-store-is-out.md), but went on after a second whether or not any had.
A disk that was nearly full had the same effect by itself, since the store and the workers' caches leave its last part to others, even against an empty object.

## Fix

The gateway asks again, four times a second, until one worker has synced the note or the store has the receipt (`reader/write_notes.rs`). After fifteen seconds the write gets a 503, which the contract allows at any time.
Later writes are then refused before they are logged, so retries do not fill the log. A worker's synced note may use the last of its disk.

## Test

`no_write_is_taken_while_the_store_and_every_worker_are_away`, in the simulator, all of whose seeds failed without the fix. It also shows that the return of either is enough.
`the_cache_and_then_the_store_leave_the_last_of_a_shared_disk_to_others` now syncs a note to the full disk.

Two of the three cases of `the_loss_of_a_write_is_noticed_though_the_store_took_no_receipt` took their write while every worker was away. The workers now take it, and then lose their disks, which leaves the same lone witness.

## Cost

There is none while the store works. Writes stop while the store is out and no worker of the newest epochs can be reached or can sync. That is two faults, unless one machine has the store and all the workers, whose loss stops reads as well.
A gateway that is cut off from all but the logs takes no writes.
So did [a cluster whose store and workers share one disk that is wholly full](full-disk-has-no-room-for-a-note.md), at first.
