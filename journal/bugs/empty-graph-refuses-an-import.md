# A full cluster with an empty graph refused imports and flags for good

## How it showed

The black-box test's seed 2712, which first showed [that an empty graph could stay full](empty-graph-stays-full.md), was run again under its 48 MiB. Such a limit is now refused, so that check was taken out of the binary.
The first import never began: for four minutes the graph had no edge, and `tidewater import` waited.

## Cause

The earlier fix gave inserts room for one batch. An import first logs what it knows of its files, and that record, like a flag, needed a worker to be under 90% of its limit. The leader held 48 MiB with no edge.

## Fix

While the graph has no edges, marks and ids have room until they take a fiftieth of the limit between them, whatever else the workers hold.

## Test

`workers_that_have_no_edge_to_give_up_still_have_a_little_room_for_marks_and_ids` failed without the fix. [The seed](../runs/black-box.md#on-one-machine) then ran to its end once, and once had a leader that did not fit in 48 MiB at all.

## Cost

A worker that is over 90% of its limit with no edges can be given 2% more.
