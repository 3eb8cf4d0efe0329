# After a restart of every node, a worker with room waited for good

Found by an independent tester (a model), from "too few workers" in the logs of small graphs.

## How it showed

Two workers of 128 MiB held 800,000 calls. After a restart one stayed away, and no epoch began, though the other could hold them all in 79 MiB.

## Cause

The [logged need](full-restart-shrinks-below-the-graph.md) is a sum of resident memory. That includes each worker's buffers, mirrors and pieces, which fewer workers do not have. An upper bound was used as a lower one.

## Fix

After such a restart nothing is served, and a worker stops by itself if the graph does not fit, so an attempt costs little. `Roster::may_try` takes the missing workers' buffers off the need. If the rest have half of what remains, they try too, after 90 s.

## Test

`after_a_restart_of_every_node_only_a_hopeless_attempt_is_never_made`.

## Cost

An attempt in doubt may run out of memory, which health then says, until the others return. A running cluster still goes by the upper bound, since its survivors have results to serve.
