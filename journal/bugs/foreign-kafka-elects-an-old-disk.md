# In a Kafka that Tidewater does not run, one broker's old disk can erase the others

## How it showed

The documents admitted it. In `foreign_kafka_elects_an_old_disk`, four plain brokers are stopped, and the last to stop returns on an old copy of its disk. Position 10 had been acknowledged,
and the three sound replicas were cut back to position 1.

## Cause

After a full stop Kafka elects the broker that it missed last, whatever its log holds.

## What was tried

[The cure for Tidewater's own Kafka](one-brokers-disk-erases-the-others.md) holds each broker back until its disk has been compared with the others'. That takes a process beside each broker, which starts it. The election and the
erasing happen among Kafka's own nodes, and in the script no process of Tidewater's runs at the time, so no client can prevent them. All that it can do is [refuse the shorter log](rolled-back-logs.md).

The rows could be saved only by keeping them outside Kafka too, which is to replace the log. Whoever wants the guard can run their brokers with `tidewater kafka node`.

## Test

The script exits 1, and its control 0.

## Cost

None.
