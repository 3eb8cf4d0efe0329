# One wrong date after an upgrade ended most of the graph

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

Release 0.1.0 had replayed a week. After the upgrade, one call dated 6.5 days ahead left 10,017 edges of 70,000.

## Cause

That release counted no calls, and the guard assumed that all had been made at stream time.

## Fix

They are assumed to be spread over the window. A log in which an earlier build has made the old assumption keeps it.

## Test

`a_graph_from_before_records_were_dated_is_guarded_too`.

## Cost

If the stream has paused for over a tenth of the window, its next calls may wait for evidence.
