# Logs that lost their last second, with the leader's disk, used superstep numbers again

## How it showed

`short_rollback_reuses_a_superstep`: superstep 9 had two edges, and then one.

## Cause

The store's milestone was up to a second behind the leader's disk.

## Fix

The leader logs a superstep as complete only once the store has its milestone. A store that fails, or takes over half a second, is not waited for, and [other witnesses](last-moment-lost-while-the-store-is-out.md) then take its place.

## Test

`the_loss_of_the_last_superstep_is_noticed_without_any_workers_disk`, in the simulator. The script can no longer set its scene, since it never finds the store behind.

## Cost

Each superstep waits for a put, and is followed by a delete. With a folder as the store, a write was shown after 17.6 to 21.8 ms instead of 10.5 to 12.6. It was not measured on S3.
