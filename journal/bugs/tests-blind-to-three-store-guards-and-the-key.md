# No test saw four fixes being undone

## How it showed

Every test of 15e7778 passed without `ensure_not_replaced`, with a coordinator that deletes from a foreign store, with no verifier on another machine, and with a hash key
that is never set. [The clocks](tests-blind-to-the-clock-guards.md) were another such case.

## Cause

No scenario replaced the store for every node, or for the coordinators alone, and nothing looked at the verifiers or the key.

## Fix

Each has had a test since 7669cd4.

## Test

`nothing_is_saved_to_or_deleted_from_a_store_that_took_the_place_of_the_clusters` plays both scenes. It was seen to fail without `ensure_not_replaced`, and with a
collector that ignores the check of its store.

`epoch::tests::what_a_worker_has_stored_is_looked_for_on_another_machine` checks each worker's verifiers. It was seen to fail with the leader as the only one.

`every_command_runs_with_tables_under_a_secret_key` runs a command, and compares a hash before and after. It was seen to fail with the key never set.

## Cost

None.
