# A deposed broker's word could halt every replica

Found by a reviewer (a model), reading for the causes of other bugs.

## How it showed

In the simulator, workers recovered while they reached only a stale copy of the update log. After thirty short answers they halted the cluster.

## Cause

The leader, and after ten seconds Kafka's reader, believed one broker about where the log ends.

## Fix

Both errors are marked as shortfalls. On one, the leader has the witnesses read their anchors again (`leader/shortfall.rs`). If most find them, it only ends its epoch. A plain vote would not do, since a witness vouches for what it once read.

Witnesses now learn of losses that only leaders used to see. In `mended-unseen` one then waited for ever on a reader from before the log was put back, so it takes a new reader now and then.

A reader of the control log still ends its node after ten seconds of denials, which a restart mends.

## Test

The scenario `deposed-broker`. Kafka's reader has no test of this.

## Cost

A true halt waits for a witness to find the loss, which can take 10 s more.
