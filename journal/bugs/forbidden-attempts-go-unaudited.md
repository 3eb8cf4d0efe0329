# Attempts that a token did not allow left no trace

## How it showed

In `forbidden_attempts_go_unaudited`, a reader tried to remove a flag and to download the log. Both got 403, and the audit log had no line.

## Cause

The role was checked before the request was counted.

## Fix

Every 401, and every 403 of a route or its handler, is counted by token, address and route, and written as a `refused` line: the first at once, and then every ten seconds.
Strangers keep their addresses only while there are fewer than 128 counts, so they can neither fill the disk nor crowd out those with tokens.

## Test

`security::attempts_that_a_token_does_not_allow_are_audited`, in `api`, failed before the fix. `only_the_audit_log_names_a_subscriber` now passes over
`refused` lines, as it does over the other counts.

## Cost

The audit log has a new kind of line.
