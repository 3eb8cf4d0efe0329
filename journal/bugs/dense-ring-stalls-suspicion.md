# A dense ring of a thousand numbers stopped every result for many seconds

## How it showed

In `dense_ring_stalls_suspicion` that happened when the ring was loaded, in every recovery, and whenever its members crossed 1,024 contacts. The script exits 0 since
7669cd4.

## Cause

Common neighbours were counted for vertices of up to 1,024 contacts, so one crossing changed a million counts.

## Fix

[The limit is 64](../training.md#dense-rings) (`TRIANGLE_DEGREE_MAX`).

## Test

`a_clique_loses_its_counts_when_it_grows_too_large_to_count_quickly` requires that a clique of 65 has counts and one of 66 has none. No test measures the time. It was
only read, and not run with the fix undone.

## Cost

The score's definition changed. A clique that keeps crossing the new limit still costs more than ten times what it does under `fraud`.
