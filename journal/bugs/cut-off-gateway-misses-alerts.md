# A gateway that was cut off from the control log missed alerts after a change of replicas

## How it showed

It was found by reading. The simulator's new `cut-off-feed` cuts a gateway off while the cluster goes from two replicas to one and back, and resumes a feed there. All 10 seeds failed `told`:
subscribers were left on the wrong side of the threshold, with no gap.

## Cause

A feed works out its client's cutoff from the superstep's number, by the rule that its gateway has read in the control log. The gateway went on hearing of new epochs from their workers, but the rule had a new
origin by then. So the client seemed to be at a later cutoff than it was, and the feed changed replica there.

## Fix

Among several replicas, a feed reads only from an epoch whose claim its gateway has read. Every change of the rule, or of the programs, is logged before the claim of an epoch that has it.

## Test

`a_feed_misses_nothing_on_a_gateway_that_has_not_read_a_change_of_replicas` in `testing/sim/tests/seeds.rs`. The fix's absence is also a planted bug.

## Cost

On a gateway that is cut off from the control log, feeds stand still once every replica has begun a new epoch, until the log is back or their clients try another gateway. With one replica nothing changes.
