# A frozen machine that served part of the store got sound workers evicted

## How it showed

Fourteen were left out as `no_store`. That was seen once, at 40M subscribers, and has no script. It is mended since 7669cd4 in a scene that the simulator plays, and was
not run again at that size for this entry.

## Cause

A worker was sick if it failed to reach the store while most others did, and a store that has lost one server fails only some of its clients.

## Fix

While the store itself is suspect, such a failure must last 120 s, and not 10 (`coordinator/diagnosis.rs`).

## What was tried

An independent check showed what is left, in `long_store_fault_evicts_sound_workers`: after two minutes the workers are left out all the same.
From inside, a server that fails two machines looks like two machines that have lost their route. So they are no longer told apart: such a worker reaches the store through a peer (`worker/store_proxy.rs`), and stays while checkpoints are saved.
It has no vote on what the store holds. Counting its vote as its peer's was considered, but one machine with a copy of the store could then outvote all that had lost the original.
Five machines now vote, where as few as three did, so that any two may abstain.

## Test

`trouble_in_the_store_is_not_taken_for_sick_workers` cuts some workers off from the store, with a frozen machine and without, and allows no further epoch. It was seen to
fail with the store never suspect. `workers_that_the_store_fails_for_minutes_save_through_their_peers` replaces the script, and also requires new checkpoints.

## Cost

A peer carries their checkpoints. If the store fails most of the voting machines, nothing is saved, and workers that lack it are still left out after two minutes.
