# `verify` said "exact" after lost writes were given up

Found by an independent tester (a model), reading the code behind `skip`.

## How it showed

The update log lost five acknowledged calls, and the operator ran the `skip --accept-loss` that the halt named. The status then listed nothing as skipped, and `verify` said "exact".

## Cause

A record that cannot be read goes into the control state's `skipped`. A write that the log has lost goes into `lost_writes`, since later records take its position. Only the first was reported.

## Fix

One function lists both, for the status and for the answer to `skip`. `verify` names all that the status lists. No format changed.

A backup does not carry the lost writes' positions, so a cluster that is restored from it is exact by its own log.

## Test

`the_status_and_verify_name_a_lost_write_that_was_given_up`.
