# A broker that has lost the first file of a log has the others delete theirs when it leads

## How it showed

`lost_first_segment_trims_every_replica` stops a follower, deletes its oldest segment, and starts it. It counts as in sync. When the leader then dies, it is elected, and a log that was never trimmed starts at offset 3.
The old leader had deleted its first segment when the script ended.

## Cause

To Kafka, such a log looks trimmed. A follower's start is never compared with its leader's, and followers trim as far as their leader has.
[Brokers compare their logs](one-brokers-disk-erases-the-others.md) only while a partition has no leader, and rereading a log finds gaps only between its segments.

## Fix

Kafka lists beside the segments where each leader epoch begins, and a true trim moves the first of those before any segment is deleted. So before Kafka starts, the keeper checks each log
(`crates/io/kafka/src/inventory.rs`): its first segment may not begin after that offset, a log with records must have the list, and each segment must end where the next begins. The last check reads only
what follows the last entry of the segment's index. A lost newest segment needs no check, since it looks like any crash.

A log that fails is discarded and fetched anew if its partition has a leader. If it has none, the broker posts that it has lost the log and stays down, since Kafka would rewrite the list as it starts.
The rereading of a running node's logs also looks for a lost start, and for an index without its segment. A damaged `log-start-offset-checkpoint` [was already harmless](wrong-log-start-erases-every-replica.md).

The list is on the same disk. A file that goes between the check and Kafka's loading of the log [is found in another way](file-lost-as-kafka-starts.md). One that went before a start under an earlier build is not noticed.
Topics whose `cleanup.policy` is not set to `delete` are not checked.

## Test

The last scene of `disks::a_wrong_note_of_where_the_log_starts_erases_nothing`, in `faults`, failed before the fix. The unit tests of `inventory.rs` take every set of lost segments and every shortening of an older one.
The script exited 0 afterwards. By hand, on a log that had really been trimmed, a full stop discarded nothing. The log was then fetched anew after the last leader lost its first segment in a full stop,
after a middle segment was emptied, and after the first was deleted under a running broker.

## Cost

A broker's start reads a few kilobytes of each segment, and each round of rereading lists the folder twice more and reads one small file. If too many brokers have lost files for one to be elected, writes wait for `--lead-anyway`.
