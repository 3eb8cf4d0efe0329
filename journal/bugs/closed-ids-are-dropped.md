# An update with a closed id is acknowledged and dropped

## How it showed

The documents admit it. It also meets an update that an operator's `skip` lost, if its id has been closed by the time that it is sent again.

## Cause

That is what a closing means: from there on its ids count as seen, and the status counts what is skipped. A gateway acknowledges a write before the leader has read it, and cannot tell a closed id from a retry.

## What was tried

At first nothing, as this is the contract and only a source's owner can close it. The ways in which someone else could are mended: see [handovers](old-owner-writes-after-a-handover.md),
[reservations](reserve-hands-out-closed-ids.md) and [feeds](another-token-uses-a-feeds-ids.md). A feed closes only offsets that have no record, unless it is told to give letters up.

It was argued that the acknowledgement cannot say more either: a retry of an applied batch must get 200 after its ids are closed, and telling it from a new write takes the very memory that closing frees. After a skip, [imports](import-after-a-skip-lacks-rows-under-closed-ids.md) and [feeds](feed-does-not-read-skipped-calls-again.md) now bring their calls back.

## Fix

The acknowledgement need not tell the two apart. It says in `skipped` how many updates have no effect, and a writer knows whether it is retrying. The leader keeps, for each source, the highest id that was closed unused.
A gateway asks for that after each such closing, and then asks only about writes below it. A closing waits up to a second for the superstep that tells the other gateways.
While the workers do not answer, nobody knows, and the field is left out. So it is for closings that only an earlier build's checkpoint has.

`tidewater skip` reads the log after the lost record, and names the sources that have closed ids since. After the recovery it names those with gaps.

## Test

`closed_ids::an_acknowledgement_counts_the_updates_under_closed_ids_even_after_a_restart` and `a_skip_names_the_sources_that_have_closed_ids_or_gaps`, which both failed without the fix.

## Cost

Nothing in a cluster where no unused id was closed. Otherwise one question to the leader for each source and gateway after each closing, for at most half a second.
