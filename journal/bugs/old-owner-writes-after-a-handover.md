# A source's old owner could write and close it after a handover was acknowledged

## How it showed

`old_owner_writes_after_a_handover` froze the workers and handed a source over. The old owner's closing got 200, and none of the new owner's 1,000 acknowledged calls applied.

## Cause

A gateway keeps a grant until a superstep's figures show a handover. Supersteps may stand still, or not reach that gateway.

## Fix

A handover also changes the revision of the operators' orders in the control log. A gateway relies on its grants only for a second after it began to read that log to its true end, and a
handover is acknowledged only after 1.1 s. On a new revision a gateway drops its grants, and takes only verdicts that are as of the update log's end (`gateway/src/writes/handovers.rs`).
That covers updates as well as closings. The script now gets 503 for the closing, and all 1,000 calls apply.

A write that has been admitted may still wait for seconds, for the audit log or the store. So a gateway checked its lease again just before it appended, and answered 503 if the orders had changed.
That left the writes which it was already appending, and [their cure](write-on-its-way-passes-a-handover.md) moved the check to after the append.

## Test

`admission::an_old_owner_is_refused_once_a_handover_is_acknowledged_though_no_superstep_shows_it`. Without the fix both the write and the closing were acknowledged.
`admission::a_write_that_waited_through_a_handover_has_no_effect` holds a write at the audit log. Without the second check it was acknowledged.

## Cost

With tokens, one write a second on each gateway waits for a marker in the control log, as do those that arrive meanwhile, and writes get 503 while that log does not answer. This was not timed.
A handover takes 1.1 s longer. After any order, such as `retire`, each source's next write waits for the leader, which in a recovery means until it reads the log again. A write that is waiting at that moment gets 503, and must be sent again. No format changed.
