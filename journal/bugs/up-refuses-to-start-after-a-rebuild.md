# `up --log kafka` still refused to start after a rebuild

## How it showed

An independent tester (a model) found it, reading the code of the logs and witnesses. The brokers' disks were lost. The rebuild exited 0, and `up` said again that they were too many to replace.

## Cause

The folder's Kafka knew nothing of the rebuild.

## Fix

While a rebuild is pending, a Kafka that cannot go on safely is moved to `kafka.old-N`, and a new one is founded. A sound one stays, since it may have other topics.

## Test

`ways_back::a_kafka_that_has_lost_its_brokers_disks_is_replaced_after_a_rebuild_and_only_then`

## Cost

None.
