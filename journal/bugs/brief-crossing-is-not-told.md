# With two replicas, a crossing that a read showed is neither told nor in a gap

## How it showed

The independent audit paused one replica for some tens of milliseconds, flagged a number, read a score of 1000 from the other replica, and took the flag off.
A feed of alerts on the paused replica went past that read's superstep with no alert and no gap, 4 times in 10.

## Cause

Each replica ends its supersteps at cutoffs of its own. Reads come from whichever is ahead, but a feed reads the crossings of only one.

## What was tried

Nothing yet.

## Test

brief_crossing_is_not_told.py, among the open bugs. It opens the feed after the pause, so it does not depend on timing.

## Cost

None.
