# A hub with over 134 million contacts crashed its owner in every epoch

## How it showed

`largest_hub_crashes_its_worker_for_good`: the calls were acknowledged, and each recovery met the same assertion.

## Cause

A slot has 27 bits, a hub's owner needs one for each contact, and admission counted only memory, and that only under a `memory_limit`.

## Fix

Slots are a kind of room, with a limit or without. From 75% of them a worker is full, and writes that wait for a superstep may take it to 85%.

It is a refusal, so such a hub is not served. A recovery on far fewer workers could still pass the limit, which was [mended later](recovery-on-few-workers-runs-out-of-slots.md).

The first version of this fix had two faults, both in imports:

- It missed a hub in another gateway's chunks, and in a first import, whose hub is priced in bytes, at less than its slots. Now the hub that the sketches of all waiting chunks show is taken off the slots that are left.
- Without a `memory_limit` there were no sketches, so no gateway could see such a hub, and each row was charged four slots, which leaves room for only 28 million rows for each worker. A real cluster with two frozen workers refused the 55th full chunk of a first import, and the importer ended the import there. Now every cluster sketches its imports, and the same cluster took all 60 chunks.

## Test

`a_hub_is_refused_before_its_owner_runs_out_of_slots_however_much_memory_it_has`, which fails with the fix undone. `an_imported_hub_is_refused_before_its_owner_runs_out_of_slots_through_any_number_of_gateways`
fails on the first version. The run with 60 chunks takes two minutes and is not among the tests, so none shows that a cluster without a limit sketches. The script, which takes 15 GB, was not run again.

## Cost

Clusters without a `memory_limit` now keep the account of waiting writes too. Their gateways sketch each imported row, and each chunk's record carries 9 KiB of sketch, as under a limit. The time that this takes was not measured.
An import that is charged over 23 GiB for each worker waits for a superstep before it goes on.
