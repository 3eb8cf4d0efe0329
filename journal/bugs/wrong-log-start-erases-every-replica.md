# One flipped bit in a broker's note of where its log starts erased the log on every replica

## How it showed

`flipped_log_start_erases_every_replica` trims a log of 40 records to the last 30, stops everything, and turns `10` into `90` in one broker's `log-start-offset-checkpoint`.
That broker returned with no records and counted as in sync. Once it led, the log held none of the 30.

## Cause

[Brokers compare their segments](one-brokers-disk-erases-the-others.md), but Kafka then believes this file over them, though it has no checksum. Followers trim as far as their leader has.

## Fix

The keeper deletes the file before every start, so a log starts where its first segment does. A follower learns the true start from its leader.

## Test

`disks::a_wrong_note_of_where_the_log_starts_erases_nothing` in `faults`. Without the fix it fails with "record 1 was lost".

## Cost

After a full stop, trimmed records that are still in the first segment can be read again until the next trim. A crash could already do that, since Kafka writes the file only once a minute.
