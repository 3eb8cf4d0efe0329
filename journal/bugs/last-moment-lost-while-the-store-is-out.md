# A log that loses its last moment while the store is out goes unnoticed

## How it showed

By reading, and then in `young_write_vanishes_while_the_store_is_out`. The store refused receipts, a flag was acknowledged, every node stopped within a second, and the update log went back.
The flag's position was given out again, and a read at that position was answered without it. In the control the store took the receipt, and the log was refused.

The same holds for the last supersteps, if the control log goes back and the leader's disk is lost too. That was only read, and has no script.

## Cause

Neither a [receipt](young-write-vanishes.md) nor a [milestone](short-rollback.md) is waited for if its put fails or takes over half a second, or if the last one did. A gateway does not repeat a put that failed, so its first write after an outage is not covered either.
Only the update log then knows of a write, until a superstep takes it or it is [noted in the control log](lost-write-hidden-by-the-next.md) a second later.

## What was tried

Receipts and milestones mended the case of a store that works. For the rest, three cures were weighed, and none was built:

- To wait for the store without limit would let that single fault stop every write and superstep.
- To note the write in the control log before acknowledging it, while the store is out, would cover an update log that goes back alone. It would not cover both logs going back together, as they do with Kafka's disks.
- To note it on other nodes' disks would fail while those are away, and writes are taken then too.

## Test

The script, which depends on timing: it must stop the gateway within a second of the write.
