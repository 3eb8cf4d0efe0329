# A file of release 0.1.0 counted twice with `--anyway`

## How it showed

An independent tester (a model) found it, reading the mended readers of files. One filler had become a bad row. Naming a zone for Parquet that had been read as UTC did the same.

## Cause

Only the last release's rules are kept for recognising files.

## Fix

[A file with another's very lines](repeated-import-anyway-doubles-a-file.md) is refused, and the earlier rules read local Parquet as UTC.

## Test

`whole_imports::the_same_lines_with_other_good_rows_do_not_count_again_even_with_anyway` has the rule. Both cases were tried with the released binaries only.
