# Chunks that were stored side by side passed their budget

Found by an independent tester (a model), trying the finer promises.

## How it showed

Parallel uploads left a token with 65 or 66 unlogged chunks, where 64 are allowed.

## Cause

Each upload listed the markers before any had put its own.

## Fix

An upload lists them again after its put, and withdraws if they are too many. The budget of indexes is left without that look, and may be passed by the bodies that are in the gateways at one moment.

## Test

`shared_budgets::chunks_that_are_stored_side_by_side_do_not_pass_their_budget`.

## Cost

One more listing for each chunk.
