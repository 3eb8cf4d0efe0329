# Alerts stayed open among idle replicas, and a restarted feed told a needless gap

## How it showed

Two tests of feeds failed on a crowded machine, and only their names were kept. `a_feed_that_is_killed_amid_its_records_leaves_every_alert_open_once_or_closed` waited three minutes for a record, and did so again in one of two runs beside other tests on three cores.
Its feed had noted the place 10291 for 86 events in a row, and had closed nothing. `feeds_carry_calls_in_and_alerts_out` did not fail again. It had failed an assertion with five clusters alive, and reading found two races that fit. Which of them it was is not known.

## Causes

**A review waited for a number that never came.** It takes effect once the feed's events have reached its superstep. But a review is a pin, which goes to all replicas and is answered by the first. Each replica has numbers of its own, and the loser may not even take the turn.
With six busy loops on three cores, 24 of 60 reviews had a number above that of one replica, which then stood still. In an idle cluster the feed waited for ever, and made no other review meanwhile. A catch-up could wait in the same way.

**A feed kept no place until it had caught up.** One that was killed between its first alert and its next note of its place began again with a gap, and missed whatever had matched only in between.

**A test counted a feed's gaps as soon as its calls had arrived.** Letters are given up only after the batch that brings them, so the count could be that of all three rounds.

Reading found two more. After a gap the feed's client had no floor, so a gateway that was behind could show a number as it was before its alert opened. And a feed ended if Kafka timed out while it made a topic.

## Fix

When a quiet feed has a review or a catch-up ahead of it, it asks for the replicas' cutoffs, and takes whatever is of a cutoff that it has been told of. Events could have carried that, but every client would have had to learn of it.
The place is kept from the start, with a note that the catch-up is still due. Every question names the feed's superstep and cluster. Making a topic waits out Kafka's passing errors. The test waits for the letters to be given up, and then allows 1,000 gaps where it allowed 2,999.

`cargo xtask test` now ends with each failed test's panic, from nextest's report.

## Tests

`rules::an_alert_closes_in_an_idle_cluster_whichever_replica_its_feed_is_with` and `rules::a_feed_that_is_killed_amid_its_first_matches_goes_on_without_a_gap`. Both fail without the fix. The first passed without it in four earlier forms. Freezing or slowing the feed's replica made that one pass the review's number, and so did the checkpoints that follow the last write by a few seconds.
The floor and the making of topics have no test of their own.

A later search did not make `feeds_carry_calls_in_and_alerts_out` fail either, in nine runs on four cores. Two were beside the simulator, and six ran three at a time, four of those with their workers, coordinators, feeds of calls and Kafka stopped for over a quarter of the time. All had the fix for [starved workers](starved-workers-are-given-up.md). So the cause of its one failure is still not known.
