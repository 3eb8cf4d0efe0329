# A grown file was taken for an earlier release's

## How it showed

An independent tester (a model) found it, reading the mended readers of files. With `--anyway`, new rows that all had null durations were left out, with exit code 3.

## Cause

The cluster does not note by which rules a file was read.

## Fix

Such rows are compared with other files, and go in if none has them. Noting the rules would have changed a logged record.

## Test

`whole_imports`, in `api`, has the case.
