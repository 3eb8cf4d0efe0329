# Lowering `replicas` while the kept ones were down took recovery from the last sound one

## How it showed

It was found by reading, and then reproduced. With the replicas that stay down and `replicas` lowered, the restart of a worker of the remaining replica stopped results.

## Cause

The control log keeps a replica until one that stays can carry the cluster, but coordinators heard and decided only for as many as their settings named.

## Fix

A coordinator also looks after the replicas that the control log still has when it connects, and claims epochs for them while all that stay have stopped. Their workers are never lent to a replica that stays.
When the cluster is to have one replica, only replica 0 must change its epoch for that.

Replicas that go down together with the coordinators are still in step by the log, so the other is dropped at once, just as if they had failed a moment later. The test's first version set that scene by mistake.

## Test

`roles::a_replica_that_is_to_be_dropped_still_recovers_while_those_that_stay_are_down` goes from two to one and from three to two, and then brings the kept ones back. It fails with the fix undone.

## Cost

A replica that is to be dropped may take a spare while the others are down.
