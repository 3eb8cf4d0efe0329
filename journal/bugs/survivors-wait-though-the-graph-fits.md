# A running cluster waited for a lost worker though the rest could hold the graph

Found by a developer (a model), while mending the same wait after a restart.

## How it showed

The coordinator logged "too few workers" for good.

## Cause

The need is a sum of resident memory, which is [an upper bound](restart-waits-though-the-graph-fits.md).

## Fix

It no longer counts pieces. If no other replica serves, survivors with half of the estimated room try after 90 s.

## Test

`survivors_that_may_hold_the_graph_try_after_a_wait_and_too_few_never_do`.

## Cost

An attempt may run out of memory, and is repeated until more workers come.
