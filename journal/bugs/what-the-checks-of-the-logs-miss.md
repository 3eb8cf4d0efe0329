# Logs that go back, are copied or are shared can still go unnoticed in six cases

## How it showed

Each was found by reading, and has a script that shows it on real processes, beside a control.

| Script | What happened |
|---|---|
| `young_write_vanishes_with_a_rollback` | Every node stopped within a second of a write that no superstep had taken, and the update log went back. The write was gone, and its position was given out again |
| `short_rollback_reuses_a_superstep` | The logs lost their last second, and the leader its disk. Superstep 9 had two edges, and then one |
| `gateway_left_with_the_old_store_takes_writes` | The cluster moved to new addresses, with copies of its logs and its store. A gateway that was left running acknowledged a write that was never applied |

## Cause

- A write is noted outside the update log only after a second, and by its position alone. A running gateway learns that the log is short from an append that has already landed, and trial appends do not pass the fence at all.
- The store's milestone is up to a second behind the leader's disk.
- To a gateway, a cluster that has moved looks like one that is down, and it takes writes through an outage.

## What was tried

[Milestones](rolled-back-logs.md), [the fence](writes-taken-on-a-short-log.md), [vouching](gateway-on-a-copy-of-the-log.md) and [the logged name](two-clusters-on-one-log.md) mended the wider bugs, of which these are the rest. No fix for the rest has been attempted.
The first and the third would take a second durable write before each acknowledgement or superstep. The fourth would take a lease, so that writes stop when the coordinators and leaders are away.
The second needs the note to carry the write's checksum, the fifth needs reads to wait for the vouching too, and the last needs gateways to show that they have the cluster's store before they take a write.
