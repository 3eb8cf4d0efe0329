# A trial call made a whole replay count for nothing

## Who found it

The project's own records admitted it, and an independent tester (a model) reproduced it.

## How it showed

One call without a time, and then 40,000 of last month. All were acknowledged, and none of the replay counted.

## Cause

A first call sets stream time, which never goes back. Late calls were acknowledged however many came.

## Fix

A gateway refuses a run of over 1,000 late calls that is also over ten for each call on which stream time rests. The importer refuses such files. `confirm-time` lifts the refusal.

Weighing them against the graph's edges alone would stop a sound feed with a short window, once one partition ran ahead. So the leader counts all calls since the last leap.

## Test

`wrong_dates::a_replay_that_a_trial_call_would_void_is_refused_until_the_time_is_confirmed`.

## Cost

Late calls can now get 422. In small batches, the first 1,000 at each gateway are still acknowledged as `late`.
