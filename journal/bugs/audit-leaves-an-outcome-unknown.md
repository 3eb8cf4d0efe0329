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

## Power cuts and repeats

The first fix synced nothing, wrote the note after the marks' lines, and repeated an outcome if the gateway died before removing its note. Now the note is synced first, and goes only once the outcome is synced.
A successor reads the audit file from where the note says that it ended, and any file that was rotated since, and writes only the lines that are missing. It cannot read one that was compressed meanwhile.

`a_successor_repeats_no_line_that_is_in_the_file_or_in_one_that_was_rotated` failed on the old build. `a_mark_gets_no_line_until_its_note_is_synced` injects a failing sync, which the old code had no place for. No test cuts the power.

## Pipes

A gateway kept no notes if its audit log was a pipe. They now lie beside a named pipe, and for one without a name, such as `/dev/stdout`, in `tidewater-audit.pipe.pending` in the working directory. The store was no place for them, since marks must not wait for it.
A pipe cannot be read back, so a crash just after an outcome can repeat its lines. That changes nothing of what they say.

`audit_pipes::the_successor_of_a_gateway_that_was_killed_writes_the_outcomes_that_it_owes_to_a_pipe` failed on the old build.

## Cost

A request with marks waits for three syncs in place of one. Calls wait for none. A leader forgets outcomes from before the checkpoint that it has loaded.

## A retry was the same record

A retry within the same second, by the same token, had the same bytes and so the same checksum. A request that had never been logged was then credited with its retry's outcome, and two that were both logged each got the first one's.
A record with marks now ends with its request's id, where a chunk's piece would be, so readers of every release pass over it. The search is unchanged, and the notes of an earlier release still work. Putting the id into the mark's note was rejected, since every marked vertex would keep it.

`a_successor_gives_a_request_and_each_retry_of_it_the_outcome_of_its_own_record` fails without the id.
