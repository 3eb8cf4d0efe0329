# One wrong clock on a new cluster's first machine stopped inserts after the others had come

## How it showed

A cluster of three was started on one machine, whose clock was a year ahead, and ran on that alone after 20 s. When two machines with right clocks had joined, punctual calls got 503, and were told to wait for `confirm-time`.
A build from before [several machines were held against the last known time](machines-agree-on-a-wrong-time.md) took them.

## Cause

That fix let a note that a lone machine had left put any number of machines in doubt. One wrong clock thus outvoted two right ones.

## Fix

Such a note gives way to several machines if the cluster has had no call, or if their time lies between stream time and the note. In the first case the cluster is as good as new, and in the second the window moves less far than by the note.

That left `lone_clock_dates_calls_and_stops_inserts`, in which the lone machine is a year behind and has dated calls. Every node reads the same as if it had been right and the newcomers a year ahead, so believing them could empty the graph.
Since [leaps need evidence](../leaps.md), it cannot. So most of three machines now outvote one that still goes by its note. Their time is logged as *unproven*, which makes calls wait although the stream has been live, and the note
is not replaced until stream time or an operator bears them out.

The doubt stays if the lone machine has dated calls ahead of their time, since a call that they dated would be dropped as late. It also stays if no machine goes by the note any more: that is a long outage, or every clock changed at once.

## Test

`machines_that_join_a_lone_one_outvote_its_note_unless_calls_are_dated_beyond_their_time`, and on real processes `two_machines_outvote_the_lone_one_that_they_join_but_one_call_does_not_end_the_graph_that_it_has_dated`.

## Cost

A cluster that has only ever been on one machine, and has had no call, believes most of its machines just as a new one does.
