# A half-written last line was imported as a call

## How it showed

In `half_written_line_is_imported` a number that was cut off became an edge, and every later version of the file was refused. The script exits 0 since 7669cd4.

## Cause

The end of a file counted as the end of a line.

## Fix

A last line with no line end is left for later, with exit code 3, unless `--finished` is given (`records/src/file.rs`).

## Test

`imports::a_stray_quote_or_a_half_written_line_spoils_only_its_own_row` imports a file three times as it grows. It was seen to fail with every line taken for whole.

## Cost

A whole file that lacks its last line end needs `--finished`.
