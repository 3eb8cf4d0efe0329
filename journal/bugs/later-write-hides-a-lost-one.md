# A gateway's later write hid the loss of an earlier one

## How it showed

By reading, and then in `later_write_hides_a_lost_one`. The workers were away. Within a second, a flag was acknowledged, the update log lost it, another gateway filled its place, and the first gateway wrote again.
When the workers were back, a read at the flag's position was answered without it, and nothing halted.

## Cause

A gateway keeps only its last receipt, and notes only one waiting write in each second. Both take a later write for proof of the earlier ones. Its fence notices a log that is too short, but not one that has been filled again.

## Fix

While the control log shows that no leader is at work, a gateway reads its writes back before it deletes their receipts (`replaced_receipts.rs`). It keeps that of a lost write, and [the next leader halts on it](late-loss-halts-nothing.md).

That left the time in which a leader has died and has yet to be missed, which is a failure timeout, or as long as no coordinator can log it. So a receipt now stays until a superstep has taken its position,
and the next leader finds it. Those that are held when the leader is missed are read back like the others.

## What was tried

The script now shows the remainder, in which the leader is frozen and goes on in the same epoch. Its control, in which the leader is restarted instead, lost the write until receipts were held.
A gateway holds at most 256, so a loss is also hidden if it takes more writes than that before the leader is missed or replaced.

A cure is possible, and was not built: to read back every write, or to give each record its gateway's previous one for the leader to compare. The first has each gateway of a healthy cluster read the whole log, and the second changes the log's format.

## Test

`a_later_write_does_not_hide_a_lost_one_while_the_workers_are_away`, in the simulator, which failed with the reading switched off.
`a_receipt_stays_until_a_superstep_has_taken_its_write_or_that_has_been_read_back` has the rules for holding them.

## Cost

While a leader is at work, a receipt is deleted up to a superstep later, and nothing is read. A starting coordinator may find more of them, and so logs its notes all at once. With no leader at work, a gateway that takes writes opens one reader a second, and reads that second's records. Its receipts of that second wait in the store. No write waits.
Each lost write whose receipt is held needs its own `skip --accept-loss`, so one rollback can need hundreds.

## How the rest was closed

[Anchors](../anchors.md) replaced the mechanisms above. The script became `later_writes_do_not_hide_a_lost_one_from_a_frozen_leader`, in `crates/tidewater/tests/operations/witnesses.rs`.
