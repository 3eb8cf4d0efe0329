# A write that is being appended can be logged after a handover

## How it showed

In `write_on_its_way_passes_a_handover`, a gateway is frozen while a source's owner writes through it. The source is handed over, the gateway thaws, and the new owner numbers 100 calls from above the highest id
that it was told after the handover. All were acknowledged, and 99 applied. If the old owner has had all its answers before the handover, all apply.

## Cause

Ownership is judged before the append, and any time can pass between the two. A record named no token, so the leader applied it like any other.

## Fix

No check in a gateway can mend it, since the gateway can stall after its last one, and a handover cannot wait for gateways of which the cluster keeps no list. So the log's order decides.

- Each write that is logged names its token.
- A handover is logged and announced as before, and when every earlier lease has run out it logs a second record, `ShutOut`. From there on the leader passes over a record of any earlier owner that uses
  the source (`engine/src/sources/heirs.rs`). The reference has the same rule in code of its own, and `verify` takes the handovers from a checkpoint if the log is trimmed.
- A write that is passed over must never be acknowledged. So the gateway's second check of its lease now comes after the append, and not before. A write whose append has returned within a lease on the
  same orders is before any `ShutOut` that could concern it. Any other gets 503.
- A handover's position is noted in the control log before the orders change, since the update log's end, from which gateways judged, may be out of date.

A handover that stops between its two records leaves the source with the new owner and nobody shut out, as before, and is sent again. Records could have named the position as of which they were granted,
in place of the token. But a gateway that was wrong about that position would then have had the new owner's writes passed over. By name, an owner is never shut out.

## Test

`admission::a_write_that_is_logged_after_a_handover_leaves_the_new_owner_its_ids` appends an old owner's batch and closing after a handover, and runs `verify`.
`a_write_counts_unless_its_token_was_shut_out_earlier_in_the_log` has handovers that overlap, repeat and return. `admission::a_write_that_waited_through_a_handover_has_no_effect` takes a write through a gateway.
All three failed with the leader's check taken out. The script exits 0. `the_horizon_passes_a_handover_that_a_stale_end_does_not_show` fails if the noted position is not heeded.

In a later check, two tokens wrote one source through both gateways for a minute, with 46 handovers at random, while gateways were frozen or killed and the worker was killed. All 6,802 acknowledged writes were applied.
`verify` was exact on a trimmed log whose checkpoint lay between a handover and the old owner's late write. Neither run is among the tests.

## Cost

With tokens, each record is longer by its token's name. A handover logs one more record, and the leader keeps a name for each source that has been handed over. Checkpoints have version 6,
so checkpoints and backups of earlier builds are refused. That failed `a_backup_that_an_earlier_build_made_is_still_restored`, whose sample was made anew, as it may be before a release.
Update records keep version 2, and old ones are read as before. An older build ignores the name, and halts at the first `ShutOut`, before any record that it would wrongly apply.
A write that is on its way during any order, such as `retire`, gets 503 as before, but may now have been applied, which a retry makes harmless.
The check of the lease has moved, and a gateway still renews it at most once a second. But a write with a token whose append outlasts the lease now waits for that renewal, which is a round trip to the control log.
