# `recent` lost its bound on early calls after a restart or a promotion

Found by an independent tester (a model), looking for readers of the configured programs.

## How it showed

After `up` was restarted without `--programs`, a call 3,500 s ahead was taken, and ended every number's recent calls.

## Cause

The bound came from the programs in the coordinator's settings, which need not be the served ones.

## Fix

It comes from the served programs and those of every replica's epoch.

## Test

`the_programs_that_run_bound_a_calls_time_whatever_the_settings_name` in `control/state.rs`.

## Cost

A shadow that runs `recent` tightens the bound while it is on trial.
