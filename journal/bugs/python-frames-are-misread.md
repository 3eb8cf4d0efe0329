# The Python client sent other numbers than were in the frame

## How it showed

In `python_frames_are_misread`, a column of periods became seconds of 1970, and a categorical column of floats sent a call to another subscriber. Both were confirmed.

## Cause

Every type but plain floats was cast to an integer, and Arrow casts nearly anything.

## Fix

A categorical column is decoded first, and only known types are taken: integers, decimals, plain digits without a leading zero, timestamps for `time`, and whole
64-bit floats for `weight` and `time`. The rest is refused before anything is sent.

## Test

`test_a_column_is_sent_as_it_stands_or_refused`, which failed before the fix.

## Cost

Frames with booleans, 32-bit floats, durations or padded digits are now refused.
