# A file with another first row was counted a second time

## How it showed

In `mended_first_row_counts_twice` every other row applied twice, with exit code 0. An export with the newest calls first, and a second import with `--ignore-weights`,
did the same, and had no script. Since 7669cd4 the script exits 0, and the other two are refused.

## Cause

A file was known by its first row alone.

## Fix

The cluster keeps [the hash of each version and a sample of rows](../files-and-imports.md#knowing-a-file). A file that has only grown adds its new rows, and one that
shares many rows in any other way is refused.

This narrows the kind, and does not remove it. Equal rows may be different calls, so a small overlap passes, and counts twice. [The guide](../../docs/tasks/import.md) lists
what escapes, and [that stays open](small-overlap-counts-twice.md).

## Test

`imports::whatever_becomes_of_a_file_each_whole_row_counts_once_or_the_import_says_why_not` edits, reverses, shuffles and imports a file 120 times, with several options.
It was seen to fail with the samples ignored.

## Cost

The cluster keeps about 1.3 KB for each of the last 1,000 files. Several new files are each read once more. A wrong refusal needs `--anyway`.
