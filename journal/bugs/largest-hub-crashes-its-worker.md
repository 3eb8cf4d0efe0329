# A hub with over 134 million contacts crashed its owner in every epoch

## How it showed

`largest_hub_crashes_its_worker_for_good`: the calls were acknowledged, and each recovery met the same assertion.

## Cause

A slot has 27 bits, a hub's owner needs one for each contact, and admission counted only memory, and that only under a `memory_limit`.

## Fix

Slots are a kind of room, with a limit or without. From 75% of them a worker is full, and writes that wait for a superstep may take it to 85%.

It is a refusal, so such a hub is not served. A gateway cannot see a hub in another gateway's bulk chunks, and charges those as if they were spread evenly. So a bulk import of one hub through several gateways at once,
on more than three workers, could still pass the limit. So could a recovery on far fewer workers, which more workers mend.

## Test

`a_hub_is_refused_before_its_owner_runs_out_of_slots_however_much_memory_it_has`, which fails with the fix undone. The script, which takes 15 GB, was not run again.

## Cost

Clusters without a `memory_limit` now keep the account of waiting writes too. There, an import of over about 28 million rows for each worker waits for a superstep before it goes on.
