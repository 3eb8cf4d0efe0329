# Logs that went back while all was down were served, and superstep numbers were used again

## How it showed

- `rolled_back_log_goes_unnoticed`: 100 of 5,000 edges were served, and the checkpoint that had the rest was deleted. With `--past-an-epoch`, superstep 68 was followed by 40.
- `rolled_back_control_log_reuses_supersteps`: superstep 66 was followed by 15, which then had two answers.
- `wiped_control_log_passes_while_the_store_is_out` had been mended already, and still passes.

## Cause

The only guard compared epoch numbers with the names of checkpoints, once, and was passed over if the store did not answer in time.

## Fix

Workers keep a *milestone*, the last superstep that they completed, in memory and on their disks, and leaders keep theirs in the store too. Heartbeats carry them. The control state keeps its last 32 claims, so it can
tell a milestone that it never reached even after it has gone further.

A coordinator claims nothing, and vouches for no gateway, until the store or a worker has agreed with its log. It gives the store four seconds first: the simulator showed that a worker could otherwise agree before the store had told of a write that no worker knew. It stops if either disagrees, unless supersteps have been declared since it started: then a worker's word only leaves that worker out.
It compares the store's milestones again before each trim or collection.

The leader's disk has each superstep before it is shown, though it is not synced, and the others are up to a second behind. So a loss of less than the last second, together with that disk, may not show.

## Test

`logs_that_went_back_while_all_was_down_are_refused_and_nothing_is_collected`, `a_cluster_whose_workers_remember_starts_without_its_store` and `a_worker_with_a_disk_from_another_history_stops_no_running_cluster` in the simulator.
`logs_that_went_back_are_refused_until_the_store_and_the_workers_disks_go_back_too` follows the error's advice on real processes.

## Cost

Each superstep waits for an empty file on the leader's disk, for at most 100 ms; this was not measured. A busy leader makes one put and one delete a second in the store, and the active coordinator one more listing every five seconds.
A start in which no worker remembers anything waits for the store. Going back to a cold copy now means emptying the workers' folders too.
