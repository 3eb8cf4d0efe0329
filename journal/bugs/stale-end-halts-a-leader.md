# An old end from a deposed Kafka leader could halt the cluster

## How it showed

By reading. Before a node's first append, the update log must reach every position that has been given out, and it had one second to show that. A broker that is cut off from the rest of Kafka goes on giving
an old end, and a producer turns to the others only after a second. A leader that was logging a record to move its cutoff would then have halted every replica, with "the update log is not what it was".
It was not reproduced on a cluster. It became likelier when [idle producers began to ask around only every five seconds](kafka-starves-as-it-starts.md).

## Cause

`fenced_log.rs` called a short log untrustworthy after a second, though the leader's own check allows thirty.

## Fix

The append is refused as before, but for the first thirty checks in a row the log is only unavailable, so the leader tries again. Nothing is appended meanwhile.

## Test

`a_log_that_seems_short_is_distrusted_only_after_half_a_minute`, which failed without the fix.

## Cost

A leader that first meets a short log by appending to it halts half a minute later. Writes get a 503 at once, as before.
