# A feed never read the calls of a skipped position again

## Who found it

The project's own records admitted it.

## How it showed

After `skip --accept-loss`, the cluster lacked calls that Kafka still had.

## Cause

The feed's `:read` mark outlived the record, and open ids below that mark pass for dead letters.

## Fix

At a skipped position the leader notes how far each partition had been read, and lists that. The feed sends the calls from there to its mark again, under their own ids, and then closes the position in a new mark, `:redo`.

## What was tried

Reading from the lowest open id needs nothing of the leader, but would bring back history that an earlier release had skipped. A tester (a model) showed that the first version did so too, after the skip of an import's chunk, and that it read a topic without letters from its start. A chunk now asks nothing of feeds, and the calls' own ids count as read.

## Test

`feeds::losses`, in the scene `after_a_skip`, and `a_feed_is_told_to_read_again_from_each_skipped_position_until_it_has`.

## Cost

New calls wait while a feed reads again. Letters that were recovered with a mapping of their own need `--recover` again. Ids that were given up stay closed. History that an earlier release skipped after the lost batch comes back.
