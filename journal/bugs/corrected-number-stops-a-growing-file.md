# One corrected number stopped a growing file

## How it showed

An independent tester (a model) found it, reading the mended readers of files. The file was refused for good.

## Cause

Within a file, any repeat with other ends was taken for another call.

## Fix

[One rule](two-switches-ids-drop-calls-of-one-date.md) holds within files and between them.

## Test

`whole_imports`, in `api`, has the case.
