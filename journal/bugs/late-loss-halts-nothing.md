# A lost write whose witness spoke late did not always halt the cluster

## How it showed

By reading, and then in the simulator, in three ways:

- A gateway stopped as it acknowledged a write, while the workers were away, and the update log lost that under running coordinators. Another record was served in its place.
- The store returned with a lost write's receipt after 1,100 more records had been served, or after the workers had recovered from a later checkpoint. There was an error in a coordinator's log, and no halt.
- Both logs lost a write that was taken while the store was out, and a worker that had noted it returned to the running cluster. At best it was left out, and told to empty its disk.

## Cause

Only a leader could halt on a lost write, and it remembers 1,024 records of its own epoch. Only a starting coordinator read the receipts of writes that no superstep had taken.
A worker's note had a position but no checksum, so it seemed to agree with the control log as soon as any later write was noted there.

## Fix

- A loss is now a record of the control log (`control/lost_writes.rs`). It ends every epoch, and none is claimed until the update log has the write again, or `tidewater skip P --accept-loss` has accepted its loss. The halt says so.
- The active coordinator logs that record (`coordinator/lost_writes.rs`) for a receipt, for a worker's note that the control log lacks, and for the write on which a leader has halted. It does not if the log also lacks what was served, since no operator's word would then help.
- A worker's note has the write's checksum. Each claim remembers the last write that was noted before it, so a later note no longer hides that the control log has lost an earlier one.
- A leader lists the receipts before its first superstep, and halts before it serves another record in the place of one. It passes over a store whose milestones are not its control log's.

## What was tried

Two remainders are open, and in both the write has no witness within reach.

`write_known_only_to_an_absent_store` is [as it was](last-moment-lost-while-the-store-is-out.md): answers lack the write until the store is back.

In `write_whose_witnesses_are_gone` the store never had the receipt, both logs lose the write, and the workers that noted it lose their disks. Every byte that is left is then as it would be had the write never been sent, so nothing can tell.
To ask more workers would only raise the number of disks that have to be lost with all three copies of both logs. In its control a disk returns, and the cluster halts.
By reading, a worker that returns after the log has been trimmed past its write halts nothing either, since the record in that place is gone. It is left out with an error if the control log's last 32 claims show that the note was lost.

## Test

In the simulator, `nothing_is_served_in_the_place_of_a_write_whose_gateway_stopped_at_once`, `a_loss_halts_the_cluster_however_late_its_receipt_is_found` and `a_loss_halts_the_cluster_when_a_worker_returns_that_noted_the_write`.
Each also restarts the workers, follows the halt's advice, and restarts every node. Every seed of each failed with the new record, the coordinator's look at workers' notes and the leader's at receipts switched off, and every seed of the first without the last alone.
`a_loss_stops_every_epoch_until_the_write_is_found_or_just_that_loss_is_accepted` has the control log's rules.

The first version asked for the log's end before it read a record, and took an end that was out of date for an answer. Five seeds then never gave the advice, or did not halt in time.

## Cost

An epoch's first superstep waits for two listings of the store, beside its wait for the control log, and for at most half a second. While the logs are sound, a coordinator reads one record for each worker that has an old note.
A halt on a lost write now needs an operator, where a restart could end it. A disk from a copy of the cluster, with the note of a write that only the copy took, halts it too.
Control records have version 14, and requests and responses 13.

## How the rest was closed

[Anchors](../anchors.md) replaced the mechanisms above. The script became `a_lost_write_is_missed_though_the_store_goes_back_too_and_the_worker_loses_its_disk`, in `crates/tidewater/tests/operations/witnesses.rs`.
