# Ordinary batches took workers far past their `memory_limit`

## How it showed

`plain_batches_kill_workers_for_good`: one writer took workers past one and a half times their limit, and what it had been told was saved killed them in every epoch.

## Cause

Batches counted against no room until a superstep had reported that memory was full.

## Fix

[Admission](../admission.md) mended it: every write is charged the most that it can make a worker hold, until a superstep has it. The script exits 0, with 590,000 inserts taken and no worker killed.

## Test

`gateways_share_the_room_and_get_it_back_with_each_superstep` and `forty_gateways_take_the_room_once` fail if waiting writes are not held against the room.

## Cost

A writer that outruns the supersteps near the limit gets 429s.
