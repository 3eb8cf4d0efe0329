# A second switch's calls passed for corrections

## How it showed

An independent tester (a model) found it, reading the mended readers of files. With dates for times, all 100 were left out.

## Cause

Each repeat with other ends and the same time was judged alone.

## Fix

Several such rows that are over a hundredth of their file refuse it. Fewer are still taken for corrections.

## Test

`whole_imports`, in `api`, has the case.
