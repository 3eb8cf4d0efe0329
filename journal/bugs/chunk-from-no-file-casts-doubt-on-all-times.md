# A chunk from no file cast doubt on all earlier times

**Superseded** by [spans and exact answers](../spans-and-exact-answers.md).

An independent tester (a model) found it, reading the check of streamed calls.

## How it showed

After a writer had sent one bulk chunk under a source of its own, every older file that shared an edge with the graph was refused, until it was given `--not-streamed`.

## Cause

A chunk's record had only its latest time, so the leader took all times up to that for streamed.

## Fix

The gateway logs such a chunk's earliest time too, in a new kind of record. Chunks that were logged before still stand for all earlier times.

## Test

`streamed_rows::a_chunk_from_no_file_casts_doubt_only_on_the_times_that_it_spans`, which failed without the fix.
