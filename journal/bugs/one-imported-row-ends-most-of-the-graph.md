# One imported row ended most of the graph

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

After a week of 70,000 calls, a file of 400 had one row dated 6.5 days ahead. The import exited 0, and left 10,416 edges.

## Cause

The importer took all of the cluster's edges to have been made at stream time, so no row under a window ahead seemed to end any. It also went by a superstep that could lack the last import.

## Fix

It asks the leader for its counts, as of the log's end (`/v1/imports/times`). Those were guesses for bulk chunks, so a chunk's record now counts its rows by slice.

## Test

`wrong_dates::one_row_that_is_under_a_window_ahead_is_rejected_each_time_even_once_it_would_do_no_harm`.

## Cost

One request for each import, and a new kind of record for chunks.
