# A header whose name is not UTF-8 aborted whatever read the dead letters

## How it showed

In `odd_header_aborts_a_recovery`, `feed calls --recover` aborted at every start. The feed itself reads its letters too, and aborted in the same way.

## Cause

A letter keeps its record's headers, and the Rust binding unwraps each name as UTF-8 while it goes through them.

## Fix

The feed asks the C library for its own headers by name, and never looks at the others. The script exits 0.

## Test

`feeds::odd_records::no_record_ends_a_feed_and_no_lost_place_goes_untold`, in `a_header_may_have_any_name`, which failed with that panic without the fix.

## Cost

One small block of unsafe code.
