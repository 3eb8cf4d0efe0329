# In a Kafka that Tidewater does not run, one broker's old disk could erase acknowledged updates

## How it showed

The documents admitted it. In a script, four plain brokers are stopped, and the last to stop returns on an old copy of its disk. Position 10 had been acknowledged,
and the three sound replicas were cut back to position 1.

## Cause

After a full stop Kafka elects the broker that it missed last, whatever its log holds.

## What was tried

[The cure for Tidewater's own Kafka](one-brokers-disk-erases-the-others.md) holds each broker back until its disk has been compared with the others'. That takes a process beside each broker, which starts it. The election and the
erasing happen among Kafka's own nodes, and in the script no process of Tidewater's runs at the time, so no client can prevent them. All that it can do is [refuse the shorter log](rolled-back-logs.md).

Whoever wants the guard can run their brokers with `tidewater kafka node`.

## Fix

The election cannot be prevented, so it is made good. Each coordinator keeps the records that it has witnessed, the cluster halts on logs that lack them, and [`tidewater rebuild`](../rebuild.md) makes new logs from those copies.

## Test

`no_acknowledged_update_is_missing_after_kafka_has_elected_an_old_disk`, in `operations`, sets the script's scene and fails unless Kafka has erased the records. It then requires that the loss is named, that nothing is
acknowledged or shown, and that every acknowledged edge is there after a rebuild. The script looked only at Kafka's disks, and is gone.

## Cost

Each coordinator writes both logs to its disk.
