# One long call hid grouped durations

## How it showed

An independent tester (a model) found it, reading the mended readers of files. Beside one `86.400`, `1.234` counted as a second.

## Cause

A number too large for thousands was taken for proof of a decimal point.

## Fix

It proves nothing now, and a decimal comma counts against the point.

## Test

`exports`, in `tidewater-records`, has the case.
