# A reservation gave out ids that had been closed

## How it showed

`reserve_hands_out_closed_ids` closed a reserved source far beyond its highest id. `tidewater flag` then said "Saved", and a read of that number got 404.

## Cause

Reserved ids follow from the log's position alone. Nothing kept a closing, or an update, from taking ids that a later position stands for.

## Fix

A gateway refuses with 422 any closing, batch or chunk that would take ids of a reserved source beyond those of the log's end (`gateway/src/writes/reserved.rs`).
Updates under an earlier epoch's source pass, because ids that were reserved before a restore can be ahead of the restored log. The script exits 0.

## Test

`sources::ids_that_have_yet_to_be_reserved_can_be_neither_closed_nor_used`. Without the fix the first closing was acknowledged.

## Cost

A write under ids that no superstep has yet covered asks the log for its end once.
