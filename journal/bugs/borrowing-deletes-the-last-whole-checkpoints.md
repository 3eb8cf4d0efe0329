# A replica that borrowed checkpoints lost its own

Found by an independent tester (a model), reading the rules of claims.

## How it showed

A replica came back after 45 s and borrowed the other's checkpoints, of which the store had lost three objects. Its own, which were whole, were deleted, and both replicas halted.

## Cause

A claim replaced the replica's checkpoints by the lender's, which nobody had read.

## Fix

Its own stay in reserve, with the log after them, until it has saved a checkpoint (`control/kept.rs`). A recovery tries them after the borrowed ones. A disputed replica and a shadow keep none.

The reserve is apart from the replica's list, which rules of the fold read. So stored claims mean what they did.

## Test

The simulator's `bad-loan`.

## Cost

The old checkpoints and the log are kept until the borrower's first base.
