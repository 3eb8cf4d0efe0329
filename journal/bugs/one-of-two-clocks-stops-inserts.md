# With workers on two machines, a clock that is behind can stop inserts

## How it showed

In `one_of_two_clocks_stops_inserts`, one of two machines is a year behind from the cluster's first moment. Punctual calls get 503 until it is mended. Nothing is lost.

## Cause

The gateway cannot tell which clock is right, and takes only what is safe by both.

## What was tried

Gateways now [leave a note of the time](clock-is-wrong-at-the-start.md). If the two machines have ever agreed, and one has since neither booted nor had its clock set, a new gateway believes that one.

A clock can also be wrong on its face, by giving a time that is known to have passed. So a gateway passes over one that is further behind the last known time than a call may be early, which covers two machines
that have both booted. It does the same with one that says a year before 2020, as after a flat battery, even in a new cluster. The other is then held against the last known time, as a lone machine is.

The script is left, since its machines have never agreed and both give a plausible time. For that no fix is possible. Add a year to every clock in it, and it is a cluster in which one machine is a year ahead, with the
gateway and the sender on that machine. Every difference between two readings is the same, and so are the logs. There the call must be refused, or [every punctual call after it is lost](one-machines-clock-empties-graph.md),
and the contract lets no one bad clock empty the graph. Only a fixed date tells the two apart, and whichever is chosen, the same pair of clusters exists a year after it.

[Evidence for leaps](../leaps.md) does not help. A sender on the wrong machine would soon supply it, and one wrong clock would have emptied the graph.

The argument needs there to be no third clock. A coordinator on a third machine has one, and now breaks the tie. Containers on one host have different names and one clock,
so it must also have booted at another moment than the workers' machines. `a_coordinator_on_a_third_machine_decides_between_two_clocks_that_have_never_agreed` tests that.

By reading, the same happens at the first lull in the stream if a machine that is behind joins a lone one. That argument does not cover this, since stream time then speaks for the first machine. But that may have dated the calls itself,
[by a wrong clock](lone-machines-note-stops-inserts.md), so the gateway stays in doubt. Only a third machine ends that.

## Test

`of_two_machines_that_differ_it_believes_the_one_whose_clock_is_undisturbed`, which fails if the note is ignored, and `of_two_machines_that_have_both_booted_it_passes_over_one_whose_time_is_known_to_have_passed`,
which failed without the second rule. The script's scene is `two_clocks_that_have_never_agreed_have_calls_refused_with_the_cause_and_lose_none`, in `operations`.

## Cost

None.
