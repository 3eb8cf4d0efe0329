# A leader's halt on a lost write could not always be accepted

## How it showed

By reading, and then in a unit test. A leader halts on any of 1,024 receipts and on any note of the control log, but the coordinator that [logs the loss](late-loss-halts-nothing.md) did not always find it.
The halt then gave no advice, and there was no loss for `tidewater skip --accept-loss` to accept. If the note had come late, a restart from a later checkpoint would have ended the halt unasked.

## Cause

The coordinator looked only at the last 64 receipts, and at the first 64 notes beyond the declared cutoff. A minute of writes with the workers away makes that many notes.

## Fix

It looks at every write that the leader can have halted on.

## Test

`a_loss_that_halts_a_leader_is_logged_wherever_it_is_among_the_receipts_or_the_notes`, which failed without the fix.

## Cost

Once in each epoch that has halted on the update log, the coordinator reads up to 2,048 records, one at a time.
