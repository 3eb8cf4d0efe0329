# One worker with a wrong log halted every replica

## How it showed

`worker_on_another_log_halts_every_replica`: a new worker became leader, found its empty log short, and writes were refused.

## Cause

Nothing checked a worker's logs before its word about them was taken.

## Fix

A worker that is to lead first finds its epoch's claim in its own control log (`worker/own_logs.rs`). If it cannot, it gives up the epoch, blames itself, and fails its check of the logs until it finds a later claim.

## Test

`a_leader_on_other_logs_is_left_out_and_halts_nobody`, in the simulator.

## Cost

A leader reads one control record before it loads its checkpoint. A worker with the wrong logs costs its replica the epoch that it was to lead.
