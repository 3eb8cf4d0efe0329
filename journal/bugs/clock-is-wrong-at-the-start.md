# A gateway that started beside one machine with a wrong clock believed it

## How it showed

- `lone_machine_starts_with_a_wrong_clock` restarts a cluster on one machine with its clock a year ahead. One call without a time was taken, and of 201 calls one was left.
- `new_gateway_believes_the_last_machine` does the same to a cluster of two machines of which one is down, with a gateway that starts after the epoch has shrunk.

## Cause

A running gateway [does not follow a clock that leaps](shared-clock-empties-graph.md), but a new one remembered no time to hold the clock against.

## Fix

Gateways leave a `TimeNote` in the control log: a time that they believed, and when the workers' machines had booted by their own clocks. A new gateway that has only one machine believes it
if it still gives that boot, so that its clock has not been set, or if its time is within a tenth of the window of the note's or of stream time. Otherwise inserts that would move the window
get 503, and the refusal names the way out, which is `tidewater confirm-time`. That logs a note on an operator's word.

Stream time alone would not do for a note. A restart of an idle cluster, or one between an import of history and the first live call, would then look like a wrong clock.

The first version passed both scripts and did nothing under `up`, whose workers each pose as a machine. Workers that all booted in the same second now count as one machine here.
The second still believed a wrong clock if a cluster of one worker was started with more, since a lone machine's note did not count for several. It now counts for those that share a boot.

The note also lets a new gateway [choose between two machines that differ](one-of-two-clocks-stops-inserts.md), if one of them is undisturbed.

A cluster that is new, or just restored, has no note and believes its first time. So does one that dies before its first note is logged, which no write waits for.
A restored cluster, and several machines that agree on a wrong time, were [mended later](machines-agree-on-a-wrong-time.md).

## Test

In `operations`, `clocks::a_machine_that_starts_alone_far_from_the_last_known_time_is_believed_only_on_an_operators_word`, which follows both ways out, and
`clocks::a_new_gateway_does_not_believe_the_last_of_two_machines_against_what_both_had_said`. Both fail if a new gateway ignores the note. Five unit tests of `reader::clocks` cover
boots, clocks that are behind, and when a note is renewed. `a_lone_machine_is_not_believed_for_posing_as_two` failed with the second version. No test boots a machine. Both scripts exit 0.

`clocks::a_machine_that_is_up_first_does_not_decide_the_time_unless_it_is_meant_to_be_the_only_one` ended by requiring that a lone machine which is a year ahead be believed once `workers`
is lowered, which is this bug. It now confirms the time first, and also requires that the time cannot be confirmed while a machine is missing.
`clocks::a_clock_that_every_node_shares_is_not_followed_when_it_is_set_far_ahead` ended by requiring that a new gateway follow such a clock. It now requires a refusal, and then confirms the time.

## Cost

On one machine, an outage that spans a boot and lasts over a tenth of the window cannot be told from a wrong clock. Live calls then get 503 until an operator confirms the time, or a backlog
of dated calls brings stream time near it. With a week's window that is 17 hours, and with one of ten minutes nearly any boot. Reads, marks and expiries go on. Restarting processes costs nothing,
and nor does an outage of several machines, unless all boot in the same second. On one machine, a restart of the gateway no longer makes it follow a leap.

A cluster with a window logs one control record for each boot, and while no live calls come, one every fortieth of the window, or every ten minutes if that is longer. Control records and a worker's answer to a probe have a new layout.
