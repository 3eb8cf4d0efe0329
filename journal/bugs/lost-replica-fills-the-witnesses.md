# The loss of one replica filled the witnesses' disks

Found by an independent tester (a model), reading the code of the witnesses and of trimming.

## How it showed

One of two replicas stayed down under `trim_after = "never"`. Every coordinator's disk filled, and writes stopped.

## Cause

Witnesses kept the log back to the oldest checkpoint of any replica, and of any hold. The hold for a leap of stream time pinned them for a whole window.

## Fix

A filling witness goes only by the replicas that are in step. For a leap it keeps just the records from the last checkpoint to the leap, and for a backup's hold nothing, since a backup reads the log. See [Making room](../making-room.md).

The update log itself was [mended later](leap-stops-trimming.md).

## Test

The scenario `spared-witnesses`, and `a_filling_witness_keeps_what_the_newest_whole_checkpoint_of_each_replica_in_step_needs`.

## Cost

Once a witness has trimmed so, the absent replica's checkpoints are of no use to a rebuild.
