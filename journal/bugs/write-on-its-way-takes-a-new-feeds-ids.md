# A write that was on its way as a topic's first feed started could take its ids

## How it showed

In `write_on_its_way_takes_a_new_feeds_ids`, another writer's update under `kafka:calls:0` waits in a gateway while a feed leaves its mark. The feed's first call was then acknowledged, and dropped as a repeat.

## Cause

There were two windows. A gateway judged the write before the feed's mark existed, and any time could pass before the append. And the feed looked for used ids before it left its mark, so it missed a write
that was logged between the two, even one that was prompt.

## Fix

[As with handovers](write-on-its-way-passes-a-handover.md), the log's order decides.

- A record of a writer that is no feed, under a name that begins with `kafka:`, is logged as *yielding to feeds*.
- A feed announces itself by closing the first partition's `:lost` or `:read` mark. From there on the leader passes over a yielding record that uses a source of that topic. The reference has the same rule
  in code of its own, and `verify` takes the announcements from a checkpoint if the log is trimmed.
- After it has appended a yielding record, the gateway asks the leader again, as of that position. If a feed is there, or no answer comes, the write gets 503, and its retry gets 403.
- A feed looks, closes the `:lost` mark, looks again as of that position, and only then makes `:read` marks. It could not announce itself with a `:read` mark, since after a kill it takes the ids under one for its own.

The rule rests on the closing, and not on the mark's claim, because the reference would otherwise have to know which claims won.

## Test

`feed_ids::a_write_that_is_logged_after_a_feed_has_announced_itself_leaves_it_its_ids` fails without the leader's rule, `feed_ids::a_write_that_waited_while_a_feed_started_has_no_effect_and_is_not_acknowledged`
without the gateway's second question, and `a_feed_finds_ids_that_were_used_between_its_first_look_and_its_first_mark` without the feed's second look. The script exits 0.
`trimming::old_imports_are_collected_and_what_is_left_is_enough_to_verify_and_to_recover` has a yielding record after an announcement that only checkpoints hold.

## Cost

Another writer's write under a name that begins with `kafka:` waits until the leader has read it, which is about a superstep, and is encoded twice. No other write pays anything. The first partition's `:lost` mark
is refused to other writers, as its `:read` mark was. A topic's first feed makes two more requests.

Checkpoints have version 7, so checkpoints and backups of earlier builds are refused, and the sample of `a_backup_that_an_earlier_build_made_is_still_restored` was made anew. Update records keep version 2, and old ones
are read as before. A yielding record ends with a flag, which an older build would ignore, so none may replay a log that this one has written. An older node stops at the control log,
whose records have a newer version too, so mixed builds cannot give two results. Only a backup without a checkpoint could bring such a record to an older build, and only to one that reads version 3 of the manifest, which no release did.
