# A small overlap between two imported files counts twice

## How it showed

`small_overlap_counts_twice` imports two files of about 10,000 rows, of which the second begins with the last 30 of the first. Both imports exit 0 with no warning, and those 30 calls count twice.
With 100 shared rows the second is refused. [The guide](../../docs/imports.md) lists this and the other overlaps that escape.

## Cause

A row has no id but its place in its file, and files are compared by samples. Two equal rows may be different calls, so a few shared rows prove nothing.

## What was tried

Nothing beyond [the fix for wide overlaps](edited-file-counts-twice.md). [The alternatives](../files-and-imports.md#knowing-a-file) were weighed and not built. An id made from a row's content would drop
real calls that are equal. Keeping more rows of each end would find shorter overlaps, at the price of a new format and of wrong refusals, and would leave those in the middle.

## Test

Only the script shows it.

## Cost

Exports must be cut so that no call is in two of them, or one file must only grow.
