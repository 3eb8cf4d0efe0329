# While the store was out, a frozen replica delayed every write by a second

## How it showed

An independent check found it in `frozen_replica_delays_writes_while_the_store_is_out`, with two replicas of one machine each. Updates showed after 1.01 s in place of 0.02 s, until the frozen worker was given up. Nothing was lost.

## Cause

It came with [the witnesses that stand in for the store](last-moment-lost-while-the-store-is-out.md). A write waited its whole second for a second machine, which was the frozen one.

## Fix

Once one machine has the milestone, the second is waited for a quarter of a second.

## Test

`a_second_keeper_is_waited_for_but_not_a_frozen_one`, which was seen to fail with the old wait. The script now exits 0, with updates showing after 0.26 s.

## Cost

That quarter of a second is still paid in this double fault. A worker that is slower than the first by more is not waited for, so for a moment one disk may be the only witness outside the logs.
