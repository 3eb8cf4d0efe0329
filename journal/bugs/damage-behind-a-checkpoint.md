# In the local log, damage to a record that nobody needed halted every recovery

## How it showed

`flipped_bit_behind_a_checkpoint_halts_for_good`: none of 5,000 edges was served, and `skip` refused.

## Cause

A reader checked every record from the start of its segment, wanted or not.

## Fix

On damage before the first record that it wants, a reader searches for that record by its checksum, which holds its position. So damaged lengths do not matter either.

## Test

`damage_stops_only_the_readers_that_want_the_damaged_record`, which failed without the fix.

## Cost

Each reader that passes the damage reads the rest of that segment into memory once. The record at a checkpoint's own cutoff is still wanted, since a changed log is noticed by it.
