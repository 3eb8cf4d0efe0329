# Chunks that were never logged were stored without limit, for ever

## How it showed

This was read in the code of 15e7778, with no script. Since 7669cd4, 64 of 70 such chunks are taken.

## Cause

Storing a chunk and logging it are two requests, and only the second met a budget.

## Fix

A token may have 64 chunks that are stored and not logged, which are counted by empty objects in the store (`writes/unlogged.rs`). The coordinator [collects
them](../backups.md#collecting-imports).

## Test

`admission::chunks_that_are_never_logged_are_bounded_for_each_token_through_all_gateways` stores them through two gateways. It was seen to fail without the budget.

## Cost

Each chunk takes a listing and one more object. Requests at the same moment can pass the budget by their number.
