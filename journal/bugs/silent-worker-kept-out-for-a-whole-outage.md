# A worker that fell silent for a moment was kept out for as long as the store was down

## How it showed

It was found by asking how a slow machine could still fail `the_store_freezes_and_dies`, which waits for three workers during an outage. The simulator's `silence-in-an-outage` showed it in 2 seeds of 20.
So did a real cluster, whose worker was still out after 60 s.

## Cause

A worker was taken back only if that brought together the writers of the newest checkpoint, none of them restarted. If the store went before the epoch had saved a checkpoint,
the writers were those of an earlier epoch, and the worker might not be among them, or not in the same run.

Reading that rule showed a second fault. The leader's part of a checkpoint is only on the old leader's disk. If a newcomer's name came first, it led, and the epoch needed the store after all.

## Fix

Workers say in their heartbeats whether they have read from the store in their epoch. If none has, the epoch has saved no checkpoint, and its recovery took at most two minutes,
then more workers can recover in the same way, and are let in (`coordinator/outages.rs`). While the store is down, the leader of the newest checkpoint leads again.

## Test

`an_epoch_that_has_done_without_the_store_takes_a_worker_back_without_it` in the simulator, which failed without the fix. `a_quick_recovery_that_needed_no_store_is_repeated_for_a_wiped_worker`
and `without_the_store_the_leader_of_the_newest_checkpoint_leads_again` cover the limits of the rule and the choice of leader.

## Cost

Results pause a second time, for about as long as the recovery that lost the worker. Heartbeats have one more field, and requests a new version.
A worker still waits for the store if the epoch that left it out had read from it, or if that epoch's recovery was over before the present coordinator took over.

On `lanes` the rule was at first too wide. A survivor holds a copy of a lost worker's share, so it recovers without the store where a wiped newcomer cannot. `dead-store` showed such a second
recovery waiting for the store. There, only processes that were members of the epoch before are let back in.
