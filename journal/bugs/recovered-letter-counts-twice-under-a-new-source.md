# A recovered letter counted twice if a new source could read its record

What this left open is dealt with in [a feed's marks](../feed-marks-with-their-calls.md).

## Who found it

The project's own records admitted it.

## How it showed

After a restore, `--recover` applied letters under the old source, ahead of its feed. A new source with a corrected mapping then applied the same records.

## Cause

Only the new source's letters were written under the old one's ids, and not its records.

## Fix

A feed whose predecessor has ids ahead of its place reads the letters once at its start. A record with the offset, timestamp and payload of one is written under that letter's id.

## What was tried

Going by the offset alone needs no reading. But a new source often follows a lost end, and a new call at a reused offset would be dropped.

## Test

`feeds::losses`, in the scene `though_a_new_source_reads_the_records_of_recovered_letters`.

## Cost

Such a feed reads its letters once more at each start. A `--recover` that runs while the new source has yet to reach those records is not covered.
