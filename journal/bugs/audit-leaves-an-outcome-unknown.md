# The audit file can leave a mark's outcome unknown

## Who found it

The project's own records admitted it.

## How it showed

By reading: a mark that was refused while the file stalled got its line afterwards, and a gateway that died after logging a mark never wrote its outcome. The two looked alike.

## Cause

The line is written before the mark is logged, and only the gateway's memory has its position.

## Fix

Lines that are written after their request has ended are followed by a `withdrawn` line.

**The crash is still open.** A successor would have to find the batch in the log, which lacks the request's name, and tell its own lines from those of another gateway that shares the file. Holding the acknowledgement until the outcome is written would stop marks whenever the workers are down. Neither was built.

## Test

`lines_that_are_written_after_their_request_has_ended_are_withdrawn`. `audited_marks` has an expected failure for the crash.

## Cost

None.
