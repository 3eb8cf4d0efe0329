# Writes were acknowledged into an update log that had lost records

## How it showed

`writes_are_taken_on_a_short_log`: with the log's folder missing, a write after position 50 was given position 1, and was gone once the log was put back.

## Cause

Only the leader compared the update log with the declared cutoff, and only once it had loaded its checkpoint. A write that no superstep had taken was known to nothing but the update log, so its loss could not show at all.

## Fix

Every append of a gateway or a coordinator passes `fenced_log.rs`. Before the first, and after anything suspicious, the log must reach the declared cutoff and hold the *landmark*: the last
declared record that has updates. A position at or below the cutoff, or one that this node was given before, is refused. Refusing only the acknowledgement would not do, since the retries would fill the log until it looked whole.
A write that has waited a second for a superstep is noted in the control log and in the store, and counts like a cutoff. A control record that lands at a position already read now fails too.

A write that no superstep has taken, and that is less than two seconds old when every node stops, is still known to the log alone. To close that would take a second durable write before each acknowledgement.

## Test

`an_update_log_that_has_lost_records_takes_no_write` (the simulator's `short-update-log` and `lost-waiting-write`), and `nothing_is_proposed_to_a_log_that_has_gone_back`. The simulator's writers now go through the same door as a gateway's.

## Cost

A process's first append waits for a question about the log's end and for one record. Control records have version 12, since a declaration carries its landmark.
