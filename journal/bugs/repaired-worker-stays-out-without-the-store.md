# While the store was down, a repaired worker was not taken back

Found by the project's own trial of repairs in every scenario, and reproduced by an independent tester (a model).

## How it showed

The worker stayed on standby until the store thawed, and then joined by a term.

## Cause

`Membership::improvement` asked whether a new epoch could load, even for a change that terms would make.

## Fix

It asks that only if the change takes a new epoch.

## Test

The simulator's `return-in-an-outage`, and `without_the_store_workers_join_and_retire_by_terms_and_never_by_a_reload`. Three unit tests forbade any change during an outage. They now rule out terms, and still forbid the reload, as does `dead-store`.

## Cost

None known.
