# Another token could use up a feed's ids before it started

## How it showed

In `analyst_makes_a_feed_skip_calls` an analyst writes under `kafka:calls:0`. After a handover the feed resumed past calls that it had never read. The script exits 0 since 7669cd4, but any
writer could still do the same, also to a partition that was added later.

## Cause

A source went to the first token that wrote it, and a feed took the lowest open id for its own progress.

## Fix

An analyst may claim only reserved sources and those that bear its token's name. A feed makes a partition's `:read` mark before it uses any id, so ids that are used without that mark were another's.
It then stops, and offers a new `--source` or a command that accepts the loss. It checks and claims a partition that was added later before it reads it.

A writer that also closes the `:read` mark leaves just what an earlier feed would, but it owns the mark. The feed was then refused, and advised a handover, after which it passed over those records without a word.
It now stops with status 78, names the token and the ids that it has used, and offers a new `--source` unless that token was the topic's feed. Only an operator can know that, since a feed's token is a writer's like any other.
Writers that share a token, or have none, are [kept off in another way](writer-with-a-feeds-token-closes-its-ids.md).

## Test

`admission::an_analyst_takes_and_sees_only_sources_of_its_own` failed when an analyst was let claim `kafka:` names. `feeds::stops::a_feed_stops_rather_than_drop_a_call`, in `on_ids_that_another_writer_has_used`,
failed before the feed had the check, and follows both pieces of advice. So does `on_marks_that_another_token_has_left`, in which the feed ended with the bare refusal before.

## Cost

To skip a topic's history, an operator now closes the `:read` mark, and not the source of the calls. `--recover` claims the sources of the partitions that it writes.
