# A write that is being appended can be logged after a handover

## How it showed

In `write_on_its_way_passes_a_handover`, a gateway is frozen while a source's owner writes through it. The source is handed over, the gateway thaws, and the new owner numbers 100 calls from above the highest id
that it was told after the handover. All were acknowledged, and 99 applied. If the old owner has had all its answers before the handover, all apply.

## Cause

Ownership is judged before the append, and any time can pass between the two. A record names no token, so the leader applies it like any other.

## What was tried

The gateway now [checks again just before it appends](old-owner-writes-after-a-handover.md). That ends the waits for the audit log and the store, but the script still exits 1. No check in a gateway can mend it,
since the gateway can stall after its last one, and a handover cannot wait for gateways of which the cluster keeps no list.

A cure must work in the log's order, and was not built. Batches, chunks and closings would carry the position as of which they were granted, and the leader and the reference would pass over one whose source
was handed over since. A handover would be announced before it is logged, so that a gateway knows when it must ask the leader before it acknowledges. That changes the formats of records and checkpoints.

## Test

The script, which is expected to fail.

## Cost

Until then, stop the old owner and let it have its answers before a handover, or have the new owner leave a wide gap above the highest id.
