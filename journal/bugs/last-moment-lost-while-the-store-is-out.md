# A log that lost its last moment while the store was out went unnoticed

## How it showed

By reading, and then in `young_write_vanishes_while_the_store_is_out`. The store refused receipts, a flag was acknowledged, every node stopped within a second, and the update log went back.
The flag's position was given out again, and a read at that position was answered without it. In the control the store took the receipt, and the log was refused.

The simulator showed two more cases. The last superstep's number was used again if the control log went back and the leader's disk was lost too. And a receipt that the store did have was passed over for good if the cluster started while the store was down.

## Cause

Neither a [receipt](young-write-vanishes.md) nor a [milestone](short-rollback.md) was waited for if its put failed or took over half a second, or if the last one did, and nothing took its place. A gateway did not repeat a put that failed.
A write before the first epoch got no receipt at all. A coordinator looked only at receipts beyond the declared cutoff.

## Fix

- While the store is out, and before the first epoch, a gateway acknowledges a write only once the control log has a note of it, or the store has the receipt after all (`reader/write_notes.rs`). That covers an update log which goes back alone, and the first write after an outage.
- In case both logs go back, the gateway then entrusts a milestone to a few workers, which sync it to their disks and report it with their own (`entrusted.rs`). It waits for two machines, for at most a second, and [only briefly for the second](frozen-witness-delays-writes.md). A leader does the same with each superstep before it logs that as complete.
- A gateway repeats a failed put every second, so the store has the last receipt soon after it is back.
- A coordinator that had to start without the store compares the update log with the receipts that supersteps have passed, once the store answers. It logs an error and notes the write. A leader that has taken another record there, among its last 1,024, halts.
- A write that no worker takes [is refused](write-with-no-witness.md).

## What was tried

One remainder is open: a write whose every witness is away when the logs, which have lost it, are used again. `write_known_only_to_an_absent_store` shows it with the store, and in its control the store answers.

- The logs and every disk that the cluster can reach are then as they would be had the write never been sent. So a rule that refuses this start refuses every start without the store, which `a_cluster_whose_workers_remember_starts_without_its_store` forbids.
- A note in the control log for every write would not help where both logs go back, as they do in the script and with Kafka's disks.
- To have every write of a healthy cluster wait for a worker's disk too would stop writes whenever the workers are away, which several tests forbid. The script's write is taken just then.

What could be done is to [find the loss afterwards](late-receipts-overlooked.md).

## Test

In the simulator, `the_loss_of_a_write_is_noticed_though_the_store_took_no_receipt`, `the_loss_of_the_last_superstep_is_noticed_without_the_store_or_the_leaders_disk` and `the_loss_of_a_write_is_noticed_when_the_store_returns_with_its_receipt`.
Every seed of each failed without the fix. No test cuts the power, so none shows that the workers' sync is needed.

## Cost

There is none while the store works. While it is out, a write waits for an append to the control log and for workers' disks, and a superstep for those disks. Workers that are frozen add a quarter of a second if only one machine answers, or twice that for a write that just misses its turn.
If the store and the control log are both down, writes get a 503, where they were taken before. Requests and responses between nodes have version 12.

## How the rest was closed

[Anchors](../anchors.md) replaced the mechanisms above. The script became `a_lost_write_that_one_coordinator_and_the_store_anchored_is_missed_at_a_start_without_the_store`, in `crates/tidewater/tests/operations/witnesses.rs`.
