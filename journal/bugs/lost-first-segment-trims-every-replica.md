# A broker that has lost the first file of a log has the others delete theirs when it leads

## How it showed

`lost_first_segment_trims_every_replica` stops a follower, deletes its oldest segment, and starts it. It counts as in sync. When the leader then dies, it is elected, and a log that was never trimmed starts at offset 3.
The old leader had deleted its first segment when the script ended.

## Cause

To Kafka, such a log looks trimmed. A follower's start is never compared with its leader's, and followers trim as far as their leader has.
[Brokers compare their logs](one-brokers-disk-erases-the-others.md) only while a partition has no leader, and rereading a log finds gaps only between its segments.

## What was tried

It was reproduced, and nothing was built. A keeper could note where each of its logs starts, and fetch a log anew if it finds a later start when Kafka has not run since.

Until then, empty the whole disk of a broker that has lost files, and start it with `--new`. What is lost is the oldest part of the log, which matters if no checkpoint holds it.

## Test

The script exits 1.

## Cost

None.
