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

It was at first held to have no fix, since all that the gateway could reach was as in an outage. That was wrong for the script's own scene: the moved cluster's coordinator was the old cluster's standby, whose address the gateway's logs had.
The gateway asked only the coordinator that those logs named as active. While that one is silent it now asks the others too (`reader/vouched_log.rs`), which `a_gateway_stops_taking_writes_when_a_standby_has_moved_on_with_copies_of_the_logs_and_the_store` shows.
That costs a call to each standby every few seconds, and nothing while the active one answers. The script now moves the coordinator to an address that was in no list.

**That remainder has no fix.**

- The gateway cannot find out. The old logs, the old store and every address that it knows are as they would be if the other nodes were merely down, and were to come back there. So any rule that refuses this write also refuses writes in that outage.
  A lease would do so, and would turn the loss of a machine that has the coordinators and the leader into a halt of writes.
- The moved cluster cannot tell it, even where it could reach the gateway or the old store. It has just what a copy that is started for a trial would have, and that must not stop the original.
- Whatever the gateway acknowledges between the copying and the first start of the copy is lost in any case, since until then nothing has happened that any node could notice.

## How the rest was closed

[Anchors](../anchors.md) replaced the mechanisms above. The script became `a_gateway_that_is_left_with_the_old_logs_and_store_takes_no_write_after_a_move`, in `crates/tidewater/tests/operations/witnesses.rs`.
