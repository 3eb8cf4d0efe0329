# The audit file can leave a mark's outcome unknown

## Who found it

The project's own records admitted it.

## How it showed

By reading: a mark that was refused while the file stalled got its line afterwards, and a gateway that died after logging a mark never wrote its outcome. The two looked alike.

## Cause

The line is written before the mark is logged, and only the gateway's memory has its position.

## Fix

Lines that are written after their request has ended are followed by a `withdrawn` line.

Before it logs marks, a gateway notes them in a folder beside the audit file, with the checksum of their record. If it is killed, its successor finds the record in the log by that, and asks the leader. So does the gateway itself if an append fails or its client hangs up, which used to leave only the retry's `skipped` line. What nobody can tell any more gets an `unknown` line. The leader now counts a shut-out writer's marks as skipped, or such a search would call them applied.

Holding the acknowledgement until the outcome is written would stop marks whenever the workers are down. Reading the audit file itself back fails once that is rotated or shared.

## Test

`lines_that_are_written_after_their_request_has_ended_are_withdrawn`, and `audited_marks::the_successor_of_a_gateway_that_was_killed_writes_the_outcomes_that_it_had_not_heard`, which was an expected failure. No test has a failed append or a shut-out writer.

## Cost

A request with marks makes and removes one small file. That is not synced, so a power cut can still leave an outcome out, as can a crash if the audit log is a pipe. A leader forgets outcomes from before the checkpoint that it has loaded.
