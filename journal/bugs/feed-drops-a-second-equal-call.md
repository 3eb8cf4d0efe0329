# With `--same-calls`, a feed left out every call that equalled a row

Superseded by [a feed's marks](../feed-marks-with-their-calls.md): a feed no longer compares its calls with rows.

An independent tester (a model) found it, reading the feed's check of imported files. **A part is open.**

## How it showed

A file ended between two texts of one second, and the topic had both. The feed dropped both, in 100 of 100 pairs. `import --same-calls` keeps the second.

## Cause

The feed asked only whether a file had the key.

## Fix

Each row stands for one call. The feed keeps a bit for each row that it has used, and a call that finds none free counts.

## What is left

Those bits are in one reader's memory. The second call is still dropped if the feed restarts or resumes between the two, if they go to different feeds, or if one is a dead letter. By reading, a `skip` of the first one's batch can make both count, if they are read again in the other order.

Keeping the bits across a resumption was rejected: a record that is read again would find its own row used, and count twice if its first batch had had no effect.
Keeping them in the cluster, as ids under a source for each file, was worked out and not built. A topic has a file's rows in another order, so each would be a gap, far past the budget, and the leader would have to make one id's use depend on another's.

## Test

`feeds::imported::a_feed_leaves_a_call_out_only_as_often_as_files_have_it`, which failed without the fix. `open_bug_a_feed_that_restarts_between_two_equal_calls_leaves_out_both_for_one_row` is expected to fail.
