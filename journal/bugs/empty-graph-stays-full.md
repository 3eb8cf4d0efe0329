# A cluster whose graph was empty refused inserts for good

## How it showed

`empty_graph_stays_full`: under a limit of 40MiB, what a burst had left behind kept the workers full after the last edge had expired.

## Cause

Full was a share of resident bytes, and the only remedy was to let edges expire. Limits under 128MiB have since been refused, which is why the script exits 0, but any limit can be filled by what the allocator keeps.

## Fix

A graph with no edges is never full. Gateways then take one batch at a time, and a worker that really has no room gives up its epoch, which frees what it held.

If the memory is never given back, that batch fills the cluster again until it has expired. Inserts then go on, but only a batch to a window.

## Test

The simulator's `empty-graph`, which fails with the fix undone. Two scenarios required the old behaviour. `full-window` keeps its windows and its workload, and now lets an insert in only once the window has emptied the graph. Stream time must still have followed real time up to then. `operations` requires
full memory exactly when the graph has an edge.

## Cost

None.
