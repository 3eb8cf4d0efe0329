# A frozen machine that served part of the store got sound workers evicted

## How it showed

Fourteen were left out as `no_store`. That was seen once, at 40M subscribers, and has no script. It is mended since 7669cd4 in a scene that the simulator plays, and was
not run again at that size for this entry.

## Cause

A worker was sick if it failed to reach the store while most others did, and a store that has lost one server fails only some of its clients.

## Fix

While the store itself is suspect, such a failure must last 120 s, and not 10 (`coordinator/diagnosis.rs`).

## What was tried

An independent check showed what is left, in `long_store_fault_evicts_sound_workers`: after two minutes the workers are left out all the same. Nothing is lost, and no further cure was built.
From inside, a server that fails two machines looks like two machines that have lost their route. Those must be replaced, since no checkpoint is whole while they stay.

## Test

`trouble_in_the_store_is_not_taken_for_sick_workers` cuts some workers off from the store, with a frozen machine and without, and allows no further epoch. It was seen to
fail with the store never suspect.

## Cost

Workers that really have lost the store then hold up checkpoints for two minutes. Trouble in the store that lasts longer still evicts them.
