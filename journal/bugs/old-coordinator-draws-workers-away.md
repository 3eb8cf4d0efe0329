# A coordinator with the old logs stopped a rebuilt cluster

Found by an independent tester (a model), restarting nodes in other orders after a rebuild.

## How it showed

A coordinator that had missed the rebuild came back, and results stopped even after its `log` was corrected. A worker that was restarted before the coordinators never joined.

## Cause

Workers compared epochs' numbers across clusters, and the old cluster's were higher. They chose the store's voters likewise.

## Fix

Heartbeats name their cluster, and a coordinator of another does not count them. A worker ignores other clusters' epochs and voters. If its own control log sides with the other, it executes itself again.

## Test

`a_coordinator_with_the_old_logs_keeps_no_worker_from_the_rebuilt_cluster`.

## Cost

While such a coordinator runs, each worker reads the control log every 30 s, and one that starts may have to start again.
