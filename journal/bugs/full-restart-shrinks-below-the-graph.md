# After a restart of every node, too few workers were given the graph

Found by an independent tester (a model), reading the coordinator's code.

## How it showed

One worker of four came back 20 s before the others. It got an epoch of its own, and ran out of memory.

## Cause

The graph's need was known only from the heartbeats of workers that had completed a superstep.

## Fix

The active coordinator logs the need, with the limit that it is measured in. It counts when no heartbeat has one, scaled to the workers' present limit. It does not hold back as many workers as the operator asks for.

## Test

`after_a_restart_of_every_node_too_few_workers_wait_unless_they_have_grown_or_fewer_are_wanted`.

## Cost

A control record whenever the need changes by a sixteenth.
