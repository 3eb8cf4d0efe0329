# `verify --full-run` called the results of a repair wrong

Found by an independent tester (a model), under random faults.

## How it showed

A check that arrived while a lost worker was being repaired said that the two copies of the results differed. They were exact.

## Cause

The digests of the served results were summed over the survivors' tables of the term before, without the lost worker's share.

## Fix

A worker gives no digest of results from a term with a worker that has left since. The check then gets 503, which says to try again.

## Test

The simulator's `checked-repair`.

## Cost

One wasted full run in that case.
