# One machine's wrong clock emptied a windowed graph

## How it showed

`one_machines_clock_empties_graph` ran a worker, a gateway and a coordinator on each of two machines, and set one machine's clock a year ahead. One call without a
time was dated by it, and of 2,001 acknowledged calls one was left. `one_machines_clock_empties_graph_at_boot` did the same with a gateway and a coordinator
that were up before three sound workers.

## Cause

Where fewer than three machines had been read, the gateway's and the coordinator's clocks each got a vote, though both may be on a machine that has voted.

## Fix

Only the workers' machines vote (`reader/clocks.rs`). Three give a median, and two must agree. A lone machine must agree with the gateway and the coordinator.

Refusing every write whenever two machines differ would let one wrong clock stop the cluster, so two things keep writes going:

- A gateway remembers the last agreed time as an offset from monotonic time, and keeps to it while any clock bears it out. So a clock that is set
  while the gateway runs is passed over and named. What a lone machine said is forgotten once there is a second.
- A gateway that has no such time takes what is safe whichever clock is right: inserts up to the usual lead beyond stream time, or beyond the earliest of two clocks
  that differ. Other inserts get 503 and not 422, so a feed does not give them up.

A clock that every voter shares was [mended later](shared-clock-empties-graph.md), and so was one that is [wrong when the gateway starts](clock-is-wrong-at-the-start.md).

The first version of this fix also believed a machine that was up first after a power cut, once the coordinator had begun an epoch with it alone. Now a gateway that has seen
several machines asks the coordinator how many workers there should be, and believes one machine only if none is missing. A gateway that starts after the epoch has shrunk, or in a
new cluster whose first epoch is short, still takes it for a cluster of one machine. Refusing there would stop inserts on any single machine that lacks a worker.

Later rules narrow what that belief can cost. After a shrinking, the note of the time holds the lone clock back: see `a_new_gateway_does_not_believe_the_last_of_two_machines_against_what_both_had_said`. A new cluster has no note, and its one clock has nothing to be held against. A few calls that it dates far ahead wait, and the machines that join outvote it: see `a_new_cluster_whose_clocks_are_all_far_ahead_keeps_its_graph_and_goes_on_once_they_are_mended`. If it dated very many, stream time followed them, until [it came to be doubted too](first-machine-is-taken-for-the-only-one.md).

## Test

In `operations`, `clocks::one_of_two_machines_does_not_outvote_the_other_and_punctual_calls_go_on` and
`clocks::a_gateway_and_a_coordinator_that_are_up_before_the_workers_do_not_decide_the_time` failed before the fix, and
`clocks::a_machine_that_is_up_first_does_not_decide_the_time_unless_it_is_meant_to_be_the_only_one` with its first version. Each follows the way out. The unit tests of
`reader::clocks` cover clocks that are set while the gateway runs.

Three tests required what is now refused, that a gateway and a coordinator decide the time. Two unit tests now expect no time there. The simulator's `wrong-clock`
required a time from gateways whose readings were just those of the bug: one worker's machine against another, or one node against a lone machine. In those runs alone it now has a
round before the four that it had. The clock is wrong from the start, and no gateway may allow an early call or refuse a punctual one for good. If the clock is ahead, punctual calls
must be taken. The clocks then agree once. Every other run keeps the timing that it had.

## Cost

With workers on one or two machines, a gateway that starts while a clock is wrong refuses inserts without a time, and bulk chunks. If the wrong clock is behind and
stream time is older than the allowed lead, it refuses punctual inserts too. A gateway that starts while all workers are down takes only old inserts, marks and
expiries, where it used to take everything. Coordinators answer one more request, `WorkersWanted`; the others are unchanged.
