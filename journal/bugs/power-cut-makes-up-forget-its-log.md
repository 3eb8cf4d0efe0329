# A power cut made `up` forget that its log was Kafka

## How it showed

An independent tester (a model) found it, reading which writes are synced. One start without `--log` then noted `local`, and the right command was refused from then on.

## Cause

The note was rewritten at every start, and never synced.

## Fix

Every file that a later start reads is written by one function, which syncs it and its folder. The note is written only once, and an empty one beside a folder `kafka` means Kafka.

## Test

`syncs::up_syncs_its_settings_and_knows_its_kafka_though_the_note_of_that_is_empty`

## Cost

A few syncs at each start.
