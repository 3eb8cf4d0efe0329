# Last month's ids dropped this month's calls

## How it showed

An independent tester (a model) found it, reading the mended readers of files. With a window of a week, none of 500 calls went in, and the exit code was 0.

## Cause

Ids outlast calls in the index, and a repeat that could not be compared was left out.

## Fix

A call within the window is refused if its id is that of a call from before it.

## Test

`whole_imports`, in `api`, has the case.
