# Under `kafka node`, losing one broker in a full stop left the logs without a leader for good

## How it showed

`lost_broker_leaves_no_leader`, also with `--crash` and `--another`.

## Cause

Kafka waits for the last leader, or for a replica that it still calls eligible. Only `up` could choose a survivor, by stopping every broker and reading their disks.

## Fix

The survivors [compare their logs](one-brokers-disk-erases-the-others.md) through the controllers, and one that has everything has itself elected. That needs no replacement. `up` has lost its own way of doing this.
Where several disks are lost and nothing can be proven, the brokers wait and say so, and `--lead-anyway` lets an operator choose.

## Test

`disks::a_secured_kafka_goes_on_without_the_machine_of_its_last_leader` in `faults`. The end of `disks::an_empty_disk_erases_nothing` follows the advice for three lost disks.

## Cost

If the survivors' logs diverge, they wait 30 s for the absent broker. A replaced broker stays registered until its replicas have moved.
