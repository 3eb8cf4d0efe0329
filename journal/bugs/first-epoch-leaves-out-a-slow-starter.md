# On a busy machine, the first epoch began without a worker that was still starting

## How it showed

`a_spare_takes_the_place_of_a_frozen_worker` and two tests of alerts each failed once on an overloaded machine. In the first, the coordinator claimed an epoch of one worker, and another of both 3.5 s later.
Nothing was lost or wrong, but a new cluster recovered for no reason, and its feeds of alerts had a gap.

## Cause

Once half of the workers were there, a coordinator waited only a second for the next. That suits a recovery, in which clients are waiting. It is too short for processes that are starting on a busy machine.

## Fix

Before a replica's first epoch, the wait for a missing worker is ten seconds from the last arrival, and a spare does not take its place sooner. With all of them there, it begins at once, as before.

## Test

`the_first_epoch_waits_for_a_worker_that_is_slow_to_start_but_not_for_ever`, which was seen to fail without the fix. Those scenes beside it that begin without a worker now allow 14 s of their made-up clock for their first epoch, and not 5.

## Cost

A new replica that lacks a worker for good starts up to nine seconds later.
