# A restart of Kafka undid a trim, and a record that was never acknowledged came into a backup

## How it showed

An independent tester (a model) found it, reading the code of the logs and witnesses. After a leader's death, a trim and a restart of all brokers, one broker served its own last record in the place of an acknowledged one. That write's check got 409, `verify` failed, and a backup without the store had the wrong call.

## Cause

Keepers delete the file that holds the log's start, and Kafka compares no copies behind a trim. A backup's checksum was computed from its own records, and compared with nothing.

## Fix

Once the log has let go of trimmed records, the coordinator logs that they count as trimmed, with the record that collected imports use. Every backup, a rebuild's too, is compared with the last declaration's running checksum, and one through a gateway also with the witnesses' sum of the records since.

A stretch with a record that is left out cannot be compared, nor can a backup that `--up-to` ends before the declaration.

## What was weighed

Logging every trim point would be simpler. But the local log trims a file at a time, and a small cluster would lose the use of records that it still has, from which it can recover without its store.

## Test

`chunk_collector::tests::records_that_return_after_a_trim_are_not_read`, and `witnesses::stale_logs::a_record_that_was_never_acknowledged_does_not_take_the_place_of_one_in_a_backup`.

## Cost

One read of the log and one control record for each trim.
