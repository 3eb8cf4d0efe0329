# A feed dropped calls whose ids another writer had used, if an operator had made its mark

## How it showed

Another writer used the first four ids of `kafka:NAME:1`, and the topic had 30 calls. A feed stopped, as it should. But it ran, said nothing, and applied 26 if an admin had first handed `kafka:NAME:1:read`
over to its token, as the manual advised. It did the same if that mark had been closed below 1, to skip one record of history. All three were run with a real Kafka.

## Cause

A feed took a partition's `:read` mark for proof that a feed had checked its ids. A handover makes its source if need be, and so does a closing.

## Fix

A partition counts as checked only if it has its `:void` mark too, which no operator has cause to close. Otherwise ids that are used above the `:read` mark stop the feed. A mark that is closed below 0 still means that
the operator accepts the loss.

A handover of either mark gets 422 until it exists. Sources are never forgotten, so that check races with nothing. The feed could instead have been told which sources exist only by a handover, but that needed a new field
in checkpoints and in the list of sources.

## Test

`feed_ids::no_handover_makes_a_mark_that_says_a_feed_has_checked_a_partition` and `a_mark_that_skips_history_hides_no_ids_that_were_used_above_it` failed without the fix. With it, the feed stopped in all three runs with Kafka.

## Cost

Those two marks cannot be handed over ahead of a feed, and a handover of one waits for the leader. The other sources still can, and handing over the first partition's `:lost` mark keeps every writer but a feed off the whole topic.
A writer that makes such marks on purpose, with the feed's token, is still taken for the feed.
