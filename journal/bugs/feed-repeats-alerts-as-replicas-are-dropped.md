# A feed told old alerts again while the cluster went down to one replica

## How it showed

The simulator's `replicated-storm` failed on seed 158 with `[told] 1000 is outside its run`, once an unrelated change had shifted its timing.

## Cause

A feed that changes replica works out its client's cutoff from the superstep's number, by the rule in force. A lone replica's rule tells no cutoffs, and gives 0. While the lone replica's first epoch was
recovering, the old replicas still answered, and the feed went on with one of them from cutoff 0.

## Fix

A feed changes replica with no gap only if the rule in force tells its cutoff. Otherwise it tells a gap.

## Test

`a_feed_whose_replica_is_being_dropped_tells_nothing_twice` in `testing/sim/tests/seeds.rs` aims at that moment. Without the fix, 16 of its 20 seeds failed `told` as the storm did. The fix's absence is also a planted bug.

## Cost

None: going down to one replica ends in a gap anyway.
