# A leader's old copy of its sequencer halted a sound cluster

Found by an independent tester (a model), reading the code of repairs.

## How it showed

With 900,000 sources and `trim_after = "1s"`, `tidewater program on` halted the cluster with "no checkpoint can be read".

## Cause

A repair, or an epoch that keeps the graph, reads the log from that copy on. It was renewed only by the clock, and the log was trimmed past it.

## Fix

It is also renewed once it is behind the second newest checkpoint, which is the next trim point. If the log is trimmed past it all the same, the epoch ends, and the next loads a checkpoint.

## Test

The two tests in `leader/restart.rs`.

## Cost

At most one more copy of the sources for each base.
