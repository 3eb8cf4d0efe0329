# One wrong request, or one disk of another history, trimmed every copy

## How it showed

By reading. Tests then showed that any node could trim a running cluster's logs to their end, and that a newer disk trimmed a cold copy that had been put back.

## Cause

A voter took any position from a client, and from any peer of the same origin.

## Fix

A client's trim must be within what the committed control records allow, as the voter's own coordinator has read them. A peer's names a committed entry, and counts only as far as the voter is known to share that log.
A trim can wait a tenth of a second for that. A folder's seats take any trim that is within their log.

## Test

`a_request_to_trim_what_the_control_log_has_not_given_up_trims_nothing`, and `a_newer_disk_trims_nothing_of_a_cold_copy_and_is_told_apart_though_it_has_trimmed_the_fork`.
