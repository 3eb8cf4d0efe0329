# A token that reserves ids takes one more source in each epoch

## How it showed

The documents admitted it. In `each_epoch_adds_a_source`, the same number is flagged three times, with a restart between each two. The cluster then has three sources, and without the restarts one.

## Cause

Reserved ids follow from positions, which a cluster that has gone back to a cold copy uses again. So each epoch has sources of its own, and [no source can be forgotten](sources-are-never-freed.md).

## What was tried

Nothing was built. One source for each identity would do for restores, but a cold copy keeps its identity, and would give out an id twice. An old epoch's source cannot be dropped, since its ids may be used however late.
Each takes under 400 bytes of the leader, so a hundred analysts and an epoch a day add under 15 MB a year.

## Test

The script exits 1, and its control 0.

## Cost

None.
