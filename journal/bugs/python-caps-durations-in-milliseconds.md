# Python's `write_calls` capped durations in milliseconds

An independent tester (a model) found it, reading the client.

## How it showed

A frame whose durations were milliseconds was acknowledged, and nearly every call counted as 65,535 seconds. `tidewater import` refuses the same rows.

## Cause

Only a whole table shows its unit. A gateway sees batches, and caps a long duration as the manual says.

## Fix

`write_calls` judges a column of numbers by the rule for files, before it sends anything. A column of time deltas has its unit, and is taken as before.

## Test

`test_durations_that_look_like_milliseconds_are_refused`, which failed without the fix.
