# One sick worker made a whole replica reload

Found by a developer (a model), running [the drill](../drill.md#at-the-full-size).

## How it showed

Each reload took minutes.

## Cause

A sick worker could leave only by a new epoch.

## Fix

A lone replica now leaves a slow worker out by a repair. Several replicas keep no pieces, so there the bug stayed open until [refills](../ordering-refills.md).

Draining the worker instead was built, and removed. With 500,000 subscribers on four workers, one of which ran for 10 ms in every 310, the drain had not ended after 188 s, and the replica kept falling out of step. For a worker whose writes the store refused, one simulated seed of 20 then had no checkpoint in time.

## Test

`a_slow_worker_is_left_out_by_a_repair`, and `one_of_several_replicas_goes_on_without_a_sick_worker`.

## Cost

None.
