# An update with a closed id is acknowledged and dropped

## How it showed

The documents admit it. It also meets an update that an operator's `skip` lost, if its id has been closed by the time that it is sent again.

## Cause

That is what a closing means: from there on its ids count as seen, and the status counts what is skipped. A gateway acknowledges a write before the leader has read it, and cannot tell a closed id from a retry.

## Fix

None, as this is the contract and only a source's owner can close it. The ways in which someone else could are mended: see [handovers](old-owner-writes-after-a-handover.md),
[reservations](reserve-hands-out-closed-ids.md) and [feeds](another-token-uses-a-feeds-ids.md). A feed closes only offsets that have no record, unless it is told to give letters up.

The acknowledgement cannot say more either: a retry of an applied batch must get 200 after its ids are closed, and telling it from a new write takes the very memory that closing frees. After a skip, [imports](import-after-a-skip-lacks-rows-under-closed-ids.md) and [feeds](feed-does-not-read-skipped-calls-again.md) now bring their calls back.

## Test

`sources::budgets_refuse_through_every_gateway_and_what_was_acknowledged_applies_once` closes ids, writes one of them, and finds it among the repeats.

## Cost

None.
