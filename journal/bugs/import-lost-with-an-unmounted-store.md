# An import was acknowledged into an unmounted share, and lost when the share came back

## How it showed

`import_is_lost_with_an_unmounted_store`: 20,000 rows were acknowledged while every node saw an empty folder. With the share back, one lost disk halted the cluster.

## Cause

A store on which all nodes agreed was taken for the operator's choice unless the log had been trimmed. Refusing only chunks would not have been enough: the cluster
soon saves checkpoints in the empty folder, which then looks like its own.

## Fix

Nothing counts as saved in a store that has none of the kept checkpoints (`shared_store/marks.rs`). Supersteps go on. While the log is whole, a mark that the cluster leaves
in its own store lets it go on there after losing every checkpoint. An operator adopts a new store by making one empty object, which the refusal names.

## Test

`an_empty_store_takes_the_place_of_the_clusters_only_on_an_operators_word`, in the simulator. Without the fix, 7 of 10 seeds of `unmounted-store` failed. `adopted-store` follows the advice to a cluster that works.

## Cost

A store that is replaced on purpose needs an operator's step before checkpoints and bulk imports resume. The store has one more object, and the answer that lists the voters has a new version.
[A copy that every node gets at once](import-lost-with-a-copy-of-the-store.md), or an empty store before the first checkpoint, still cannot be told from the real one, so the log now keeps a copy of each import.
