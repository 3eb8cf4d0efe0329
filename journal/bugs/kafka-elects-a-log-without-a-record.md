# Tidewater's Kafka could elect a log that lacked an acknowledged record

## How it showed

An audit of the rule found it in a port of that, and it was never run on real brokers. In `111 ? 12 111 111`, one old disk and two laggards outvoted the last copy of the acknowledged `12` after 30 s. Four replicas had the same flaw.

## Cause

The rule relies on who was in sync when a record could last be acknowledged. It took that from Kafka's list of the eligible, and Kafka strikes a broker off as it returns from a crash, which every return is made to look like.

## Fix

Nothing is acknowledged while fewer than three are in sync, so whoever has been in sync or eligible since then still has everything, unless its disk is the bad one. The image of the metadata keeps those as the partition's *holders*.

- A snapshot of the metadata lacks them, so each outline carries the holders that its keeper knows of. Older builds pass over that field.
- A holder that discards its log marks that on its disk, and counts as lost until it is in sync again. Otherwise two such brokers would vouch for each other's empty logs.
- The last resort takes a log only if it reaches as far as two holders, or as far as every other replica but one absent. If the holders are unknown after all, it waits.

## What else was tried

In a model by the reviewer of these bugs, electing the newest log lost records, and deleting the last resort left no leader after one fault. Asking the witnesses would tie this crate to the engine.

## A later leader that wrote nothing

With an old disk and an absent broker, `?* 111* 12*` still elected `12`. That is wrong if a third leader wrote nothing, acknowledged the old `111`, and the disk with `12` went back to before that. One lost machine
leaves the same logs, but not the same metadata: the image now keeps the last epoch in which a record could be acknowledged. A log from before that epoch is no last resort if it would erase a holder's records, unless it has all of two holders'.
So the loss of a machine in the middle of two quick elections can now mean waiting for it. `an_old_disk_and_an_absence_do_not_hide_what_a_later_leader_acknowledged` tests the rule. It was not staged on real brokers.

Having writers log a record in each new epoch before they acknowledge, as Raft does, was dropped: Kafka's client library does not tell a producer the epoch.

## Test

`none_leads_without_everything_and_the_loss_of_one_machine_or_zone_leaves_a_leader` ranges over four and five logs, each with any bad disk and any absences at once. It replaces two tests that excused this case. `keeper/broker/tests/holders.rs` feeds the image Kafka's records.

## Cost

The old rule found a leader among four even if nobody was known to be eligible. The new one waits if the holders are unknown, a broker is absent, and a lone log reaches further than a pair that differs from it.
The holders are unknown only after a snapshot under a leader with fewer than two followers, which then fails too.
