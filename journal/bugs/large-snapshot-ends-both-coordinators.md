# A snapshot that was too large for a record ended both coordinators

## How it showed

`large_snapshot_ends_both_coordinators`: the log refused a snapshot of 2,242,052 bytes, and each coordinator, and each restart, took that for a log that cannot be trusted.

## Cause

A snapshot lists each replica's workers four times, and a record holds 2 MiB.

## Fix

A snapshot that would not fit is compressed. One that still does not fit is left out with an error in the coordinator's output, and the cluster goes on with a control log that is not trimmed. That last case has no test.

## Test

`the_snapshot_of_ten_replicas_of_4096_workers_fits_in_a_record`, which fails without compression.

## Cost

A new format, `TWcz`, used only for snapshots that could not be logged before.
