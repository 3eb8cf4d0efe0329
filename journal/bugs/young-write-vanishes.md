# A write that was under a second old vanished unnoticed if the update log went back

## How it showed

`young_write_vanishes_with_a_rollback`: every node stopped just after the write, and its position was given out again.

## Cause

A write was noted outside the update log only after a second.

## Fix

A gateway puts a receipt, with the record's position and checksum, in the store before it acknowledges (`receipt.rs`). A starting coordinator logs the receipts that no superstep has taken as [waiting writes](lost-write-hidden-by-the-next.md).
A store that fails, or takes over half a second, is not waited for, and [other witnesses](last-moment-lost-while-the-store-is-out.md) then take its place.

## Test

`the_loss_of_a_write_is_noticed_however_young_it_was`, in the simulator.

## Cost

Each write waits for a put, which writes that come together share. With a folder as the store, a write took 9.6 to 10.9 ms instead of 5.0 to 5.3. It was not measured on S3.
