# A feed passed on a wrong replica's crossings, and had no gap when that was found out

## How it showed

It came with the cure for [brief crossings](brief-crossing-is-not-told.md), and was found by reading. One of three replicas has wrong results, in which a value crosses a threshold and comes back.
A feed on a sound replica tells both crossings. The wrong replica is refused at the next meeting, and the feed goes on as if all that it had told were true.

## Cause

A feed had a gap for a refused replica only when it had to leave that replica. Now that it reads them all, it may have told of any.

## Fix

A feed has a gap whenever its gateway comes to refuse another epoch, whichever replica it follows. A place does not say whose crossings led to it, so a feed that is resumed from a place no later than the last
superstep that a refused epoch can have had begins with a gap too.

A gateway knows of a refusal only from the control log. One that had not read of it could take a feed past that last superstep, and the client could then resume elsewhere with no gap.
So with more than two replicas a feed tells no superstep until its gateway has read the log as far as that one's declaration.

## Test

`a_feed_that_has_passed_on_a_wrong_replicas_crossings_has_a_gap_once_that_is_found_out` runs the scenario `false-crossing`, with an open feed and one that is resumed on another gateway. Without the gap all 20 seeds failed,
and so they did without the wait for the log.

## Cost

- When one of three or more replicas is found to differ, every feed has a gap, even one that told nothing of that replica's.
- With three or more replicas, feeds stand still on a gateway that is cut off from the control log.
