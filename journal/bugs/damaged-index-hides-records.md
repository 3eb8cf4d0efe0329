# Nothing looked for damage to Kafka's indexes, and readers could wait hours for a damaged record

## How it showed

[An earlier fix](damaged-kafka-disk-stops-the-cluster.md) admitted both. An entry of an index that points too far makes a leader pass over records. Damage in an old segment was found only in its turn, after up to two minutes a gigabyte.

## Cause

The scrubber read segments alone, one older one in each round.

## Fix

It holds each entry of an index against the batches as it reads them. Kafka leaves the entries of records that it cut off in the last segment's index, so that one is judged only if its last entry is right.
Between rounds, inotify tells it which segments are being read. A reader that is stuck asks again and again, so one of those is taken first.

A reader that met such an index before the scrubber did took the gap for a loss. It now asks again for a minute first.

## What is left

Other systems than Linux go in turn, as before. A record that is really gone from the middle of a topic is reported a minute later.

## Test

`disks::a_damaged_index_of_the_leader_hides_no_record` in `faults`, `every_flipped_bit_of_an_index_that_would_mislead_a_reader_is_found`, and `damage_that_a_reader_keeps_meeting_is_found_however_long_the_log`.

## Cost

A damaged index has the whole replica fetched again. While old segments are being read, a round takes one more, at the same pace.
