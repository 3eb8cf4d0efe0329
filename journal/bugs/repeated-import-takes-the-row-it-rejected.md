# A repeated import took the row that it had rejected

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

A week's file ended with a row dated 6.5 days ahead. The first import rejected it. The second took it, and left 10,018 edges of 70,000. With the row in the middle, the second was refused as another file.

## Cause

The file's rows were added to the cluster's edges, which were the same calls. And a file is known by its good rows, which depended on the cluster's state.

## Fix

Each slice counts the greater of the file's rows and the cluster's calls, so a repeat changes nothing.

That is not enough once stream time has reached the row. So the importer also tries a known file without the rows that are later than its recorded latest time, and keeps that reading if it gives the recorded hash.

## Test

`wrong_dates::one_row_that_is_under_a_window_ahead_is_rejected_each_time_even_once_it_would_do_no_harm`.

## Cost

Such a file is read once more. If it has since grown past the rejected row's date, it is still refused as another file, and needs `--same-calls`.
