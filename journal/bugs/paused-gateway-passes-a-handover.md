# A gateway whose clocks stood still across a handover acknowledged a write that had no effect

## How it showed

It was found by reading, and reproduced in the test below, with a clock that stands still and a reader of the control log that has not caught up. No real machine was paused.

## Cause

After an append, a gateway took its lease of one second as proof that [no handover had shut the writer out](write-on-its-way-passes-a-handover.md). A virtual machine that is paused without its kernel's knowing
wakes with that lease still running.

## Fix

The proof now rests on positions. After it has changed the orders, and before it shuts anyone out, a handover logs a *gap* of 1,024 empty records. Suppose that the update log had reached position R before that change.
The gap is then all after R, and the record that shuts out is after R + 1,024. So a write at or before R + 1,024 is in time.

A gateway has such an R for nothing: the declared cutoff in its view of the control log, however old, provided that the view still has the orders under which the write was granted. If the write is further on, or the orders have changed,
the gateway reads the control log to its true end, and the write's own position is the next R. The lease remains for what it does before the append, which is to give an old owner 403 and not 503.

An earlier note said that only a round trip after every append could cover this. That overlooked that the handover can pay in its place.

## Test

`a_write_after_a_handover_is_found_out_though_its_machines_clocks_have_stood_still` fails with the check by the clock, and also without the gap. It counts the round trips too.

## Cost

A handover logs 1,024 more records of 15 bytes, during the second that it already waited, and took about 1.4 s on Kafka on a busy machine. Its token's allowance of the log is charged no more for that. While supersteps lag by more than 1,024 records, as in a recovery under load, a gateway with tokens makes one round trip to the control log
in every 1,024 records, and its other writes wait for that. A write whose append outlasts the lease no longer waits for one. No format has changed, but all gateways must log the same gap.
