# An update with a closed id is acknowledged and dropped

**Superseded** by [spans and exact answers](../spans-and-exact-answers.md).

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
The field is left out for closings that only an earlier build's checkpoint has.

`tidewater skip` reads the log after the lost record, and names the sources that have closed ids since. After the recovery it names those with gaps.

## Test

`closed_ids::an_acknowledgement_counts_the_updates_under_closed_ids_even_after_a_restart` and `a_skip_names_the_sources_that_have_closed_ids_or_gaps`, which both failed without the fix.

## Cost

Nothing in a cluster where no unused id was closed. Otherwise each gateway reads the list of sources after each closing, for at most a fifth of its time.

## While the workers do not answer

A gateway that got no answer from the leader used to acknowledge the write with no count.

The first attempt refused every such write with 503. It passed its test, but stopped too much: after any closing, a new source, or a batch with one old retry in it, would wait out a whole recovery. The fault tests' writers send such batches, and are promised that writes go on.

So each gateway now lists, after each closing, how far each source is closed and its lowest open id. That replaces its question for each source. While the leader is silent, it counts the ids below the lowest open one itself. It refuses only a write with an id from there up to the last run that was closed singly.
A closing is refused then too, since no superstep would tell the other gateways of it. `while_no_worker_answers_a_write_under_a_closed_id_is_told_or_refused_and_any_other_is_taken` fails on the old build.

**What is open.** A gateway learns of closings from supersteps. So it knows of none if it started while the workers were down, nor of one that is still waiting for its superstep after a second, as in an import, nor of one whose leader fails before the list is made. Three cures were weighed, and none was built:

- Refusing every write until a superstep is heard of would stop all writes in a recovery after a restart, even where nothing was ever closed.
- Reading the log's tail whenever supersteps stand still would have a live write wait for all of an import's chunks, and finds no closing from before the gateway's start.
- A record of each closing in the control log would mend all three, but is a new format.

`open_bug_a_gateway_that_has_heard_of_no_superstep_gives_a_write_under_a_closed_id_a_plain_acknowledgement` shows the first case.
