# The receipt of a lost write was overlooked, and then deleted

## How it showed

By reading [the check of late receipts](last-moment-lost-while-the-store-is-out.md), and then in the simulator. The update log lost a write that only the store knew of, and another record was served in its place. The cluster never halted if:

- it started without the store, and took forty more writes before that was back;
- it started without the store, and the coordinators were restarted when that was back;
- only the write's gateway had stopped, and the coordinators ran on.

## Cause

The control state kept only the latest 16 notes that supersteps had passed. An outage of the store has every write noted, so the late note was dropped as it was logged, and no leader saw it.
And only a coordinator that had itself started without the store looked at receipts behind the cutoff. It also gave up for good if the update log was silent for four seconds.

## Fix

Notes are kept as far behind the cutoff as a leader remembers records, which is 1,024. Before a sweep deletes receipts it compares the latest 64 with the update log, and keeps them if that does not answer (`coordinator/sweeper.rs`).
The write is lost all the same, and answers are given without it until then. A loss that was older than 1,024 records [halted nothing](late-loss-halts-nothing.md) at first.

## Test

`a_late_receipt_is_heeded_though_many_later_writes_have_been_noted`, `a_late_receipt_is_heeded_though_the_coordinators_have_restarted_since` and `the_receipt_of_a_lost_write_is_heeded_by_coordinators_that_never_stopped`. Every seed of each failed without the fix.

## Cost

The active coordinator reads one record of the update log, in the background, each time that a gateway falls idle. After an outage of the store the control state can hold 1,024 notes, as it could after one of the workers.
