# One stray quotation mark dropped the rest of a file

## How it showed

`stray_quote_drops_rows` imported 10 rows of 10,000, with exit code 0. The script exits 0 since 7669cd4.

## Cause

The CSV reader took the rest of the file for one field, and could not say that it was never closed.

## Fix

[A row is a line](../files-and-imports.md#a-row-is-a-line), which `records/src/csv.rs` splits strictly. A bad row refuses the import with its file and line, or is set
aside with `--rejects` and exit code 3.

## Test

`imports::a_stray_quote_or_a_half_written_line_spoils_only_its_own_row` checks the exit codes, the rejects and the edges. It was seen to fail with an open quotation mark
ending the file.

## Cost

A legal field with a line break in it is refused.
