# A feed stalled while unrelated files were imported

Superseded by [a feed's marks](../feed-marks-with-their-calls.md): a feed no longer compares its calls with rows.

An independent tester (a model) found it by trying to break [the rule for feeds and claims](feed-and-import-miss-each-other.md). While small files were imported at 2 to 8 a second, a live feed applied and logged nothing. It took a worker's pause of 2 s, or a round trip of 50 ms to the gateway. Nothing was lost.

## Cause

Any claim outdated every batch under way, whatever its times. The feed sent all unconfirmed batches again, one request each, and got rid of them only if all fitted between two claims.

## Fix

- A batch names the earliest and latest time of its calls, and is outdated only if some file's times meet those. The leader knows each file's times already, so checkpoints are unchanged. The feed's kind of record, which no release has, gained two numbers.
- What must be sent again goes in full batches.

With the round trip of 50 ms, the feed now stays within 0.6 s.

## What was rejected

The first attempt had the leader look at the batch's own calls. A later batch could then apply after an earlier one had not. A feed that resumes reads such a hole again, but a new source that succeeds it begins after the last applied call, and would lose those. So a batch's times cover the unconfirmed batches before it too.

## Test

`feeds::imported::a_feed_goes_on_though_a_file_of_other_times_is_imported_before_each_of_its_batches`, which failed without the fix. `a_batch_of_other_times_does_not_overtake_one_that_has_had_no_effect` guards against the first attempt, and was not run against it.

## What stays open

While a feed's times meet those of any file, old or new, each claim still outdates its batches, and claims that leave no room for a list and a write hold it up until they rest. Telling which files have changed would take a position for each in the checkpoint, and files of the feed's own times would need the leader to read their indexes. `open_bug_a_feed_is_held_up_while_a_file_of_its_times_is_imported_before_each_of_its_batches` shows it.
