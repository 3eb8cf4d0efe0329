# A new cluster believed the clock of its first machine

Found by a developer (a model), while mending the vote on the time.

## How it showed

One machine of a new cluster was up before the rest, a year ahead, and dated calls. After a shrinking, a new gateway also believed the last machine within a tenth of the window.

## Cause

A gateway that had never seen a second machine did not ask whether workers were missing.

## Fix

While workers are missing, a lone machine needs something else to speak for it: a note that knows it, stream time, a coordinator on another machine, or `confirm-time`. Gateways read the standbys' clocks too.

## Test

`the_first_machine_of_a_new_cluster_dates_no_call_while_workers_are_missing`, and `the_last_of_several_machines_is_believed_only_if_it_is_undisturbed_or_at_stream_time`.

## Cost

A new windowed cluster that is meant for one machine, and lacks a worker, answers calls with 503 until that starts or the time is confirmed. One that has all its nodes on one machine still believes it.
