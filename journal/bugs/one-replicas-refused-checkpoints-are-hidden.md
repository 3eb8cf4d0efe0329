# The metrics hid that one replica's checkpoints were refused

Found by an independent tester (a model), harming a cluster on S3.

## How it showed

The store failed the machines of replica 1. `checkpoints_failing` stayed 0, and the checkpoints' age under 3 s.

## Cause

The flag came from whichever replica answered, and the age from the best.

## Fix

Both are those of the worst replica in step, as is `checkpoint_cutoff`.

## Test

`the_refused_checkpoints_of_either_replica_show_in_the_metrics_and_the_status`.

## Cost

None.
