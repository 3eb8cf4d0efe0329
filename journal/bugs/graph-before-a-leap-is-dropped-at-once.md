# The graph from before a leap was dropped at once

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

Eight days of the wrong year ended a week's graph. Three seconds later there was no `position_before_leap`.

## Cause

The hold lasted a window of stream time, which the wrong dates had moved themselves.

## Fix

It also lasts a window of real time, and at least an hour. That is read from the records' `time_max`, so replicas agree, and only while the clocks are not in doubt.

## Test

`wrong_dates::a_leap_keeps_the_graph_before_it_by_every_way_in_though_its_dates_span_a_window`.

## Cost

After a leap in a quick replay, the log is kept for longer, unless the time is confirmed.
