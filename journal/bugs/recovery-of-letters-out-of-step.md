# Dead letters counted twice after a restore, or not at all after a wrong recovery

## How it showed

In `letters_count_twice_after_a_restore` the feed applied a record, and `--recover` applied its letter too. In `second_recovery_does_nothing` a recovery with a wrong
mapping closed the letters' ids, so that the next applied nothing. Since 7669cd4 the second script exits 0. The first cannot set its scene, and a version that was adapted
to the new commands exits 0.

## Cause

A record and its letter had different ids, which could get out of step. [Another double count](dead-letter-counts-twice.md) had the same cause.

## Fix

[A call has one id](../feeds.md), which stays open until it is applied. A second source says how far the feed has read, and a backup has both as of one moment.

## Test

`feeds::histories::every_call_counts_once_whatever_happens_to_its_feed` plays restores and recoveries with each mapping, and requires every call exactly once. It was seen
to fail with letters given another source. It was only read, and not run, for a recovery that closes the ids which it cannot read.

## Cost

Each stretch of letters is a gap in its source. A feed stops when its budget of gaps is used, unless it is given `--give-up-after`.
