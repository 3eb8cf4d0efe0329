# Only the replica that was ahead could say that memory was full

## How it showed

In `short_replica_passes_memory_limit` a replica that had lost workers was fed far past its limit. In `dead_replica_refuses_inserts` one that was full when it died
refused every insert, though the other had room. Since 7669cd4 the first script exits 0. The second cannot set its scene, and a version that was adapted to the new
behaviour exits 0.

## Cause

Gateways went by the superstep with the highest number, whichever replica had made it.

## Fix

The roomiest replica in step decides, or the fullest if none is in step (`room::deciding`). A worker that would pass its limit ends its epoch, so a short replica falls
out of step and says why.

## Test

`room::tests::the_roomiest_replica_in_step_decides_or_else_the_fullest` checks the choice. It was seen to fail with the highest number deciding.

`memory::a_replica_that_was_full_when_it_froze_refuses_no_insert` plays the second scene, but passed with the highest number deciding, so only the unit test guards that
choice.

`memory::a_replica_that_is_short_of_workers_stops_says_so_and_refuses_no_writer_until_it_has_them_again` plays the first, and checks each worker's peak. It was only read,
and not run with the fix undone.

## Cost

A short replica covers for nobody until it has its workers again.
