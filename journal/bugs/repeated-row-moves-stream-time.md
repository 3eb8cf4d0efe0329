# A chunk's repeated row moved stream time

## How it showed

This was found by reading, and then reproduced. A chunk had one new row, and one with a used id and a much later time. The window jumped to that time, and the graph was empty.

## Cause

The leader does not read chunks, and took stream time from the record's latest time if any row was new. The reference had the same rule, so `verify` agreed.

## Fix

The leader reads a chunk itself if only some of its rows are new and its latest time is ahead of stream time, and takes the latest time of the new rows. The reference now treats a chunk's rows as it does a batch's.

## Test

`sources::a_repeated_row_of_a_chunk_does_not_move_the_window`, whose export had no edge without the fix. The simulator's chunks reuse ids, and it holds every superstep against the reference.

## Cost

Such a chunk, of which an interrupted import has about one, is fetched twice and ends a wave. A log that holds such a repeat gives other results when it is replayed by this release than it did before.
