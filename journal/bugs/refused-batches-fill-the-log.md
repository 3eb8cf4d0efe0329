# Refused batches filled the update log

## How it showed

In `refused_batches_fill_the_log` an analyst's refused batches put 260 MB in the log in 7 s. The script exits 0 since 7669cd4.

## Cause

A claim of all of a batch's sources was logged before each refusal, and no budget counted it.

## Fix

The leader judges as of the log's end. A claim follows only if nothing else stands in the way, names only new sources, and is charged to its sender (`writes/grants.rs`).

## Test

`admission::names_reach_the_log_only_with_updates_that_are_taken` requires that two refused batches log nothing. It was seen to fail with a claim logged first.

## Cost

A question to the leader is charged to the token's rate of uploads.
