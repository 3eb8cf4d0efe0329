# A gateway whose clocks stood still across a handover acknowledged a write that had no effect

## How it showed

It was found by reading, and reproduced in the test below, with a clock that stands still and a reader of the control log that has not caught up. No real machine was paused.

## Cause

After an append, a gateway took its lease of one second as proof that [no handover had shut the writer out](write-on-its-way-passes-a-handover.md). A virtual machine that is paused without its kernel's knowing
wakes with that lease still running.

## Fix

The proof now rests on positions. A gateway already appended to the control log to renew its lease. That record now has a *reach*: the position that the update log is likely to get to in the next second, 32 to 4,096 records on.
A handover changes the orders, reads the furthest reach, and fills the update log up to there with empty records before it shuts anyone out. So if a lease comes before the change in the control log, every write within its reach
is in time. If it comes after, its gateway has seen the change.

After an append, a gateway looks at its view of the control log, however old. If that has the orders under which the write was granted, and a reach at or beyond the write, the write is acknowledged. Otherwise it renews first.
The lease's second remains for what it does before the append, which is to give an old owner 403 and not 503.

An earlier note said that only a round trip after every append could cover this. That overlooked that the handover can pay in its place.

At first every handover logged a fixed 1,024 empty records, and gateways counted from the declared cutoff, which needed no new record. That failed
`no_request_of_any_role_to_any_route_leaves_more_behind_than_it_brought`, rightly, with 23 kB for one request. A fixed stretch short enough for an idle cluster would have cost a busy one a round trip for most writes.

## Test

`a_write_after_a_handover_is_found_out_though_its_machines_clocks_have_stood_still` fails with the check by the clock, and also without the empty records. It counts the round trips too.

## Cost

Control records have version 13. A handover logs up to 32 empty records in a quiet cluster, and up to 4,096 just after a burst of writes. Its token's allowance of the log is charged no more for them.

A gateway with tokens renews about once a second, as before. When the rate of records jumps it renews a few times sooner, and [a write waits for at most two of those](burst-of-writes-queues-for-leases.md). Above 4,096 records a second
it renews once in so many. A write whose append outlasts the lease no longer waits for a renewal.
