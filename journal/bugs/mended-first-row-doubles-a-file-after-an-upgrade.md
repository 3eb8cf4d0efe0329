# A mended first row doubled its file after an upgrade

## How it showed

An independent tester (a model) found it, reading the mended readers of files. With `--anyway`, 100 calls became 199.

## Cause

Today's reading began with the file of mended rows, and so passed for one that the cluster had under today's rules.

## Fix

That beginning must share a line with the earlier reading.

## Test

`whole_imports`, in `api`, has the case.
