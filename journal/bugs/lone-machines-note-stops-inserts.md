# One wrong clock on a new cluster's first machine stopped inserts after the others had come

## How it showed

A cluster of three was started on one machine, whose clock was a year ahead, and ran on that alone after 20 s. When two machines with right clocks had joined, punctual calls got 503, and were told to wait for `confirm-time`.
A build from before [several machines were held against the last known time](machines-agree-on-a-wrong-time.md) took them.

## Cause

That fix let a note that a lone machine had left put any number of machines in doubt. One wrong clock thus outvoted two right ones.

## Fix

Such a note gives way to several machines if the cluster has had no call, or if their time lies between stream time and the note. In the first case the cluster is as good as new, and in the second the window moves less far than by the note.

The doubt stays if the lone machine has dated calls by its wrong time, or was behind and has taken calls. The newcomers' time would then empty the graph, or lies before calls that it has, and they may share a bad time server.
`lone_clock_dates_calls_and_stops_inserts` shows that with a clock that is a year behind, and that `confirm-time` ends it. It stays open: every node reads the same as if the first clock had been right and the newcomers a year ahead,
and to believe them then would empty the graph for good.

## Test

`machines_that_join_a_lone_one_outvote_its_note_unless_that_could_empty_the_graph`, which failed without the fix. On real processes, calls were then taken with the first clock a year ahead, and a year behind.

## Cost

A cluster that has only ever been on one machine, and has had no call, believes most of its machines just as a new one does.
