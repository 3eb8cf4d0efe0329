# One stray transaction in either topic ended the cluster for good

## How it showed

`transactional_stray_halts_for_good` and `transactional_stray_ends_the_control_log` each write one record with a transactional producer. No skip got past it, and with the
control topic no node could start. The scripts exit 0 since 7669cd4.

## Cause

The marker that ends a transaction takes an offset which no consumer is shown. The reader took that for a lost record.

## Fix

The reader has a broker show that the offset is a marker (`storage/src/kafka/markers.rs`), and hands it out as an empty record. It reads uncommitted records, so an open
transaction hides nothing. Any other missing offset is still a loss.

## Test

`kafka_log::conforms_and_refuses_what_it_cannot_trust` commits one stray transaction and aborts another, and reads the log from every position. It also removes a record,
which must be noticed. It was seen to fail with every marker taken for a loss.

## Cost

Each marker takes a new consumer to recognise. A stray record in the update log still halts the cluster until it is skipped.
