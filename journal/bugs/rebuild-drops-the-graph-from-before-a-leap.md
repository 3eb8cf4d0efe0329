# A rebuild silently ended the way back from a leap of stream time

## How it showed

An independent tester (a model) found it, trying the operator's tools. After it, `position_before_leap` was gone, and `backup --up-to` that position got 410.

## Cause

A rebuild copied only the newest checkpoint and the log since.

## Fix

Before it seals the old logs, a rebuild also backs up the graph from before the leap, into `before-leaps/` in the store, and names the place. If no witness has the last records before the leap, it says so and keeps the checkpoint before them. At first it failed then, and a second tester showed that new disks for the witnesses so stopped a whole rebuild.

## What was weighed

Carrying the hold into the new logs would keep `backup --up-to` working. But a restored cluster has one checkpoint and an unbroken log after it, so the witnesses would have to keep a whole window of records.

## Test

`ways_back::a_rebuild_keeps_the_graph_from_before_a_leap_and_says_where`

## Cost

A second copy of the graph in the store, until the operator deletes it.
