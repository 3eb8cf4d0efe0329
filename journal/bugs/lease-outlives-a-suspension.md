# A gateway's lease on its grants did not run out while its machine was suspended

## How it showed

It was found by reading. A gateway that slept through a handover woke with its lease still running, so it could acknowledge a write of the old owner that the leader [passes over](write-on-its-way-passes-a-handover.md).

## Cause

The lease was timed with `Instant`, which stands still during a suspension.

## Fix

It is timed with the host's `uptime`, which goes on. The gateway that hands over still waits by the clock that stops, which can only make it wait longer.

A pause of which the kernel is never told, as with some virtual machines, is beyond any clock. [That was mended later](paused-gateway-passes-a-handover.md), by positions.

## Test

`a_lease_runs_out_while_its_machine_is_suspended`, which failed without the fix. No real machine was suspended.

## Cost

There is none.
