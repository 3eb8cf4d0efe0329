# Logs that go back or are left behind can still go unnoticed in three cases

## How it showed

Each was found by reading, and has a script that shows it on real processes, beside a control.

| Script | What happened |
|---|---|
| `short_rollback_reuses_a_superstep` | The logs lost their last second, and the leader its disk. Superstep 9 had two edges, and then one |
| `gateway_left_with_the_old_store_takes_writes` | The cluster moved to new addresses, with copies of its logs and its store. A gateway that was left running acknowledged a write that was never applied |

## Cause

- The store's milestone is up to a second behind the leader's disk.
- A gateway takes writes through an outage, and here the moved cluster touches nothing that the gateway can reach.

## What was tried

[Milestones](rolled-back-logs.md), [the fence](writes-taken-on-a-short-log.md), [notes with checksums](lost-write-hidden-by-the-next.md), [vouching](gateway-on-a-copy-of-the-log.md) and [asking the store](gateway-left-behind.md) mended the wider bugs, of which these are the rest.

**The first two have no cure that runs beside the append.** A note that is made beside it can land while the append does not. A plain crash then leaves a note with no record, which is exactly what a log that went back leaves.
To refuse that would halt the cluster after an ordinary crash. So the note must follow the append and come before the acknowledgement, and a superstep's milestone must likewise come between its declaration and its first answer.
It must also go to the store, since a gateway has no disk, the second case loses the workers' disks, and the control log goes back together with the update log.

Both cures were built in that form, each with a wait of at most half a second so that a store which is down stops nothing. These are the medians of 150 single writes, in three runs each, with one worker, the local log and a folder as the store, on a crowded machine:

| | Until the write is acknowledged | Until a read shows it |
|---|---|---|
| As it is | 5.0 to 5.3 ms | 10.5 to 12.6 ms |
| With a note in the store before each acknowledgement | 9.6 to 10.9 ms | 12.9 to 13.9 ms |
| With the milestone in the store before each superstep is shown | 4.7 to 5.5 ms | 17.6 to 21.8 ms |

With them, the first script finds no loss, and the second can no longer catch the store behind. They are not merged: each puts a synced write or a request to S3 in series with every write or superstep, and
[the fault tests already give up on a starved machine](kafka-starves-as-it-starts.md). They were not measured on S3 or Kafka.

**The third has no fix.** Everything that the gateway can reach, which is the old logs, the old store and the old addresses, is as it would be if the other nodes were merely down, and were to come back there. So any rule that refuses this write also refuses
writes in that outage. A lease would do so, and would turn the loss of a machine that has the coordinators and the leader into a halt of writes. It would still lose whatever was acknowledged between the copy and the lease's end.
