# Trimmed logs that went back could not be rebuilt, and a rebuild forgot what it had lost

## How it showed

Two scripts of a tester. In `trimmed_logs_that_went_back_cannot_be_rebuilt` the store had every call, and `rebuild --accept-loss` failed. In `verify_says_exact_after_a_rebuild_lost_writes` it lost 2,000 calls, and `verify` said "exact".

## Cause

A rebuild knew only the checkpoints and the losses that the old control log named. Those checkpoints had been deleted, and that log had heard of no loss.

## Fix

Once the loss is accepted, it lists the store for a newer checkpoint. Nothing there says how many workers saved one, so it reads the graph, one share at a time, and requires every edge at both of its ends. That costs a second read of the checkpoint.
A share of which nothing was saved, and which has no edge to any other, would go unnoticed.
An anchored position that it still lacks is passed on as a lost write, so the status and `verify` name it.

It still needs one copy of the control log, and rules and orders are as that has them.

## Test

`logs_that_went_back_behind_every_checkpoint_go_on_from_the_stores_newest_whole_one_and_name_what_is_lost`.
