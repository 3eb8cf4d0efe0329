# A replica shrank to fewer workers than could hold the graph

## How it showed

After evictions it went on with 21 workers of 42. That was seen once, at 40M subscribers, and has no script. It is mended since 7669cd4 in a scene that the simulator
plays, and was not run again at that size for this entry.

## Cause

An epoch was claimed with whichever workers were left.

## Fix

No epoch begins with too few workers for the graph, and while another replica serves, none begins with workers that would be full (`Roster::can_hold`).

## Test

`a_replica_that_could_not_hold_the_graph_waits_for_its_workers` takes a machine from a replica, and restarts the coordinator meanwhile. It was seen to fail with any
number taken for enough.

`a_lone_replica_goes_on_with_workers_that_will_be_full_but_not_with_too_few_for_the_graph` checks one replica. It was seen to fail in the same way.

## Cost

The wait has no bound. It needs `memory_limit`, since nothing else says what a worker can hold.
