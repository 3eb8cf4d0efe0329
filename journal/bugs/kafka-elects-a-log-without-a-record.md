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

## What is left

With an old disk and an absent broker, `?* 111* 12*` elects `12`. That is wrong if a third leader wrote nothing, acknowledged the old `111`, and the disk with `12` went back to before that. The same logs are left by one lost machine
alone, after which somebody must lead. The witnesses then halt the cluster. A test that is expected to fail, in `election.rs`, shows it.

## Test

`none_leads_without_everything_and_the_loss_of_one_machine_or_zone_leaves_a_leader` ranges over four and five logs, each with any bad disk and any absences at once. It replaces two tests that excused this case. `keeper/broker/tests/holders.rs` feeds the image Kafka's records.

## Cost

The old rule found a leader among four even if nobody was known to be eligible. The new one waits if the holders are unknown, a broker is absent, and a lone log reaches further than a pair that differs from it.
The holders are unknown only after a snapshot under a leader with fewer than two followers, which then fails too.
