# Receipts that a gateway could not delete held up trimming

## How it showed

By reading, and then in a unit test: with a thousand receipts and 50 ms for a delete, one run of the garbage collector took 50 s.

## Cause

A gateway that may put but not delete leaves a receipt for every write. The collector deleted those one at a time, which is no faster than one gateway puts them, and trimmed only afterwards. The same held for a leader's milestones.
A starting coordinator also logged every receipt that no superstep had taken, one at a time, before it claimed an epoch.

## Fix

They are deleted in the background, 64 at a time (`coordinator/sweeper.rs`). A sweep begins only just after the store has been compared with the logs, and gives up at the first failure. A starting coordinator logs only the last 64 receipts.

## Test

`a_pile_of_receipts_holds_up_no_collection_and_goes_faster_than_it_came` and `a_start_logs_only_the_last_of_a_pile_of_receipts`.

## Cost

Of more than 64 gateways, those whose last writes are the oldest are not heard at a start. Their writes are lost only together with later ones, which are. A store from which nobody may delete still fills up, as it does with checkpoints.
