# A long replay stalled after an upgrade

## Who found it

An independent tester (a model), reading the fixes of the window.

## How it showed

Release 0.1.0 had replayed two weeks with a window of an hour. After the upgrade, 837 of 900 punctual calls waited.

## Cause

Every id that had ever been seen was taken for a call of the last window, and so was every closed one.

## Fix

The rule cannot look at the graph, but a gateway can log its size. It does so once, in a *census*, before the first write or import whose dates are judged, or within a second if calls wait already. The estimate is then lowered to four calls an edge. The size is that of a superstep which has the whole log, or a backlog would go uncounted.

## What was tried

Dropping the estimate once ten slices have calls was weighed. That needs no new record, but ten wrong dates would do the same.

## Test

`undated_calls_hold_back_a_wrong_date_and_no_punctual_call_whichever_builds_have_written_since`, over the stream's rate, its length and the builds in between. Its forerunner was an expected failure. The gateway's part was seen only through the tester's script.

## Cost

A new kind of sender in the update log, and a field in the checkpoint. A graph with many calls on each edge is guarded as if it had four, for one window. Calls that come before the first superstep may be taken for a leap, which keeps a graph needlessly. While a census is due and supersteps stand still, each write waits a quarter of a second.
