# A first import that cannot be placed is acknowledged, and may not fit

## How it showed

[The manual](../../docs/operations.md#memory) admits it, and it was not reproduced. With a `memory_limit` of 2 GiB or more, a first import is charged as a call graph that will be placed. One without communities that nearly
fills the workers is acknowledged, and they then stop within their limits until there are more of them. Nothing is lost, but P56 says that no graph stops the computation.

## Cause

A gateway can count a graph's vertices and edges, but not know how well it will divide.

## What was tried

Nothing was built. To charge for the worst, as smaller workers do, would refuse [the import of the full size](../full-size-import.md), which fits.

## Test

There is no script, since the scene needs tens of millions of rows and several gigabytes.

## Cost

None.
