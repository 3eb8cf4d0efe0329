# In the local log, one flipped bit can still stop the cluster until an operator mends it

## How it showed

- `damage_at_a_checkpoints_cutoff_halts`: the record at the newest checkpoint's cutoff is damaged. The next recovery halts, though the checkpoint holds that record, and `skip` refuses.
- `one_bit_in_the_control_log_stops_up`: a record of the control log is damaged, and `up` ends with an error that names it.

Each passes its control. None gave a wrong answer.

## Cause

The local log has one copy. A recovery reads the last applied record again to see that the log has not been replaced, and every node needs each control record since the last snapshot.

## What was tried

They were reproduced, and no cure was built. To step over the record at the cutoff would give up the only check that the log is the checkpoint's own. To step over a control record could
give out an epoch's or a superstep's number twice. The halt now at least [ends when the record is put back](halt-outlasts-a-log-that-is-put-back.md).

## Test

The two scripts, which are expected to fail.

## Cost

None.
