# The skip that a halt asked for was refused for good

## How it showed

`skip_refused_for_a_checkpoint_that_is_gone`: after the store was lost, the skip was refused because a checkpoint held the position. By reading, two replicas could also halt on different lost chunks
of one wave, so that neither could be skipped.

## Cause

The control log goes on listing checkpoints that cannot be read, and a skip needed every replica to have halted on the very same position.

## Fix

A replica that halts on a position has failed to read its checkpoints beyond it, so a skip that accepts the loss gives them up. It is enough that every replica has halted on something unreadable,
unless one has got past the position and saved it. After any skip, a late checkpoint of an epoch that has ended does not count.

## Test

`a_skip_gives_up_the_unreadable_checkpoints_that_would_bring_its_position_back` and `replicas_that_halted_on_different_positions_can_skip_both`. Both failed without the fix.
One row of an older test demanded the refusal, and now demands it only of a skip that does not accept the loss.

## Cost

The control log's rules have changed, so all nodes must be of one release when a skip is made.
