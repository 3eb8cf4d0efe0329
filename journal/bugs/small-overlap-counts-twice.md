# A small overlap between two imported files counts twice

## How it showed

`small_overlap_counts_twice` imports two files of about 10,000 rows, of which the second begins with the last 30 of the first. Both imports exited 0 with no warning, and those 30 calls counted twice.
With 100 shared rows the second was refused.

## Cause

A row has no id but its place in its file, and files are compared by samples. Two equal rows may be different calls, so an overlap was believed only if it had all four samples of an end, which span 64 rows.

## Fix

Where a row is says more than that it is equal. Exports that overlap by any number of rows have the one's last row near the other's beginning, which chance almost never brings about. The samples have always
held each file's very first and very last row. So a file is now refused if a known file's last row is among its first 64 new rows, or a known file's first row among its last 64. The script exits 0.

[Rows from the middle of a file](rows-from-the-middle-count-twice.md) were taken up later.

## Test

`exports_that_overlap_where_they_meet_are_refused_however_few_rows_they_share` tries every overlap from 1 to 64 rows, at either end, reordered, and in a file that has grown. It failed without the fix.
`a_new_file_goes_in_even_if_a_few_rows_are_equal` had a file with the known one's last ten rows near its beginning, which is this bug. It now has the ten before the last.

## Cost

A file that really has a second, equal call at that very place needs `--anyway`. No format changed.
