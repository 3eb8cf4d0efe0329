# A title with a number refused its file

## How it showed

An independent tester (a model) found it, reading the mended readers of files. `Account,123456789012,2026-03-02` was called a call.

## Cause

Any digit passed for a time.

## Fix

A line that is no good call must have more than a date there.

## Test

`exports`, in `tidewater-records`, has the case.
