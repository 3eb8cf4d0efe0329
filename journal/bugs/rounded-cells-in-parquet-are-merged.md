# Cells that Parquet had as floats were merged

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. Three cells of 17 digits became two hashes.

## Cause

A rounded cell was refused only with a plus sign, which neither Rust nor Java writes.

## Fix

One digit, a point and an exponent from 7 to 39 are taken for a float too. Other text with an `E` may be hexadecimal.

## Test

`exports::a_data_frames_durations_gaps_and_local_times_are_not_misread`, in `tidewater-records`.
