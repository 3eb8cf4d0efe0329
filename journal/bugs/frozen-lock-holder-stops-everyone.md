# A node that froze with the local log's lock stopped all the others

## How it showed

In `frozen_lock_holder_stops_everyone` a frozen leader stopped the other replica, and a frozen gateway that `up` had not started stopped all writes. Since 8c566fb and
0c30161, the tests had thawed any node that they caught with the lock. The script exits 0 since 7669cd4.

## Cause

Only `up` could take the lock from a holder, by killing it.

## Fix

A waiter that has had no lock for 100 ms [seals the segment and starts the next](../folder-log.md#leaving-a-frozen-holder-behind). A holder that thaws finds out whether
its records count.

## Test

`folder_log::a_frozen_holder_of_the_lock_is_left_behind_and_harms_nothing_when_it_thaws` appends past a held lock, whose holder then writes late. It was seen to fail with
a waiter that never gives up.

`nodes::nodes_freeze_while_they_hold_the_lock_of_the_local_log` freezes both gateways and the leader with the lock again, and requires progress with no restart. A twin
does so with two replicas. It was seen to fail with a waiter that never gives up.

## Cost

Each append reads the segment's header once more, and segments are now numbered.
