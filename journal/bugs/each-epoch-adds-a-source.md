# A token that reserves ids takes one more source in each epoch

## How it showed

The documents admitted it. In `each_epoch_adds_a_source`, the same number is flagged three times, with a restart between each two. The cluster then has three sources, and without the restarts one.

## Cause

Reserved ids follow from positions, which a cluster that has gone back to a cold copy uses again. So each epoch has sources of its own, and [no source can be forgotten](sources-are-never-freed.md).

## What was tried

Nothing was built. One source for each identity would do for restores, but a cold copy keeps its identity, and would give out an id twice. An old epoch's source cannot be dropped, since its ids may be used however late.
Each takes under 400 bytes of the leader, so a hundred analysts and an epoch a day add under 15 MB a year.

## Fix

A reservation now puts away its token's other reserved sources, if they have no gap. Of each, only the two numbers in its name and its highest id are kept. It is no longer listed, nor counted in any budget, and comes back
if it is used again. Which ids are seen does not change, so no record has a new meaning.

Three numbers for each token and epoch do stay, and some must: a restart cannot be told from a cold copy, and an id applies once however late it comes. One source whose ids follow the clock was designed too.
It would have closed the ids that were reserved before a return to a cold copy, and so traded a few bytes for a lost write.

## Test

`closed_ids::reserving_in_each_epoch_takes_one_source_and_the_old_ids_still_apply_once`, which failed without the fix.

## Cost

A source with an unused reservation stays until that gap is used. A checkpoint's sequencer has more at its end.
