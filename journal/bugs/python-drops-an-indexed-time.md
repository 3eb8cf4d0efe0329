# `write_calls` dropped a time that was the frame's index

## How it showed

An independent tester (a model) found it, reading the clients' code. Calls of a month ago counted as calls of this second.

## Cause

The index was left out, and a missing `time` means the present. So does the null that JSON makes of a NaN.

## Fix

Named levels of the index are columns. An index of times under another name, a NaN for a time or a weight, and a field that holds dates are refused. A decimal field is its whole number.

## Test

`test_a_column_means_the_same_in_a_frames_index`, and the two after it.

## Cost

A frame with an unnamed index of times, and no `time`, must name or drop it.
