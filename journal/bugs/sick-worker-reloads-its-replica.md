# One sick worker made a whole replica reload

Found by a developer (a model), running [the drill](../drill.md#at-the-full-size).

## How it showed

Each reload took minutes.

## Cause

A sick worker could leave only by a new epoch.

## Fix

A lone replica now leaves a slow worker out by a repair. Several replicas keep no pieces, so there the bug is open.

Draining the worker instead was built, and removed. With 500,000 subscribers on four workers, one of which ran for 10 ms in every 310, the drain had not ended after 188 s, and the replica kept falling out of step. For a worker whose writes the store refused, one simulated seed of 20 then had no checkpoint in time.

It was looked at once more, and still shows. Pieces for several replicas would need repairs that keep to the shared cutoffs and their numbers, which is no small or safe change, so nothing was built.

## Test

`a_slow_worker_is_left_out_by_a_repair`. `open_bug_one_of_several_replicas_goes_on_without_a_slow_worker` is expected to fail.

## Cost

None.
