# A gateway that is left behind with the old logs and the old store acknowledges writes

## How it showed

It was found by reading, and has a script that shows it on real processes, beside a control.

| Script | What happened |
|---|---|
| `gateway_left_with_the_old_store_takes_writes` | The cluster moved to new addresses, with copies of its logs and its store. A gateway that was left running acknowledged a write that was never applied |

## Cause

- A gateway takes writes through an outage, and here the moved cluster touches nothing that the gateway can reach.

## What was tried

[Milestones](rolled-back-logs.md), [the fence](writes-taken-on-a-short-log.md), [notes with checksums](lost-write-hidden-by-the-next.md), [vouching](gateway-on-a-copy-of-the-log.md) and [asking the store](gateway-left-behind.md) mended the wider bugs, of which this is the rest.

**It has no fix.** Everything that the gateway can reach, which is the old logs, the old store and the old addresses, is as it would be if the other nodes were merely down, and were to come back there. So any rule that refuses this write also refuses
writes in that outage. A lease would do so, and would turn the loss of a machine that has the coordinators and the leader into a halt of writes. It would still lose whatever was acknowledged between the copy and the lease's end.
