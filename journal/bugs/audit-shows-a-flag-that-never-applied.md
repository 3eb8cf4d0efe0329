# The audit log showed a flag that never applied

## How it showed

In `audit_shows_a_flag_that_never_applied` an analyst clears a number, and then flags it under a closed id. The log's last word on it was `flag`. The script exits 0 since
7669cd4.

## Cause

A mark was audited when it was logged, and only the leader knows whether it is skipped.

## Fix

The gateway asks the leader afterwards, and adds a line for each mark that was skipped and one that counts the rest (`security/audit/marks.rs`).

## Test

`security::the_audit_log_tells_a_mark_that_was_skipped_from_one_that_applied` sends a closed id and a repeated one. It was seen to fail with every mark reported as
applied.

## Cost

If the gateway dies in between, or the leader has forgotten, a mark has no later line, and its outcome is unknown.
