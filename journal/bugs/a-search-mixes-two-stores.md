# A store that changed in the middle of a search could confirm an object that the cluster's store lacks

## How it showed

By reading, and then in a unit test. A voter looks for the object, and for the checkpoint that tells whether its store is the cluster's. With a store that holds only the object for one look,
and only the checkpoint from then on, it reported both. That is what a share does when it comes back over the folder that was written to in its absence. It was not seen on a real cluster.

## Cause

The two looks ran at once and in no order, and their answers were taken to be of one store.

## Fix

A voter finds the checkpoint, then looks for the object, and then finds the same checkpoint again. If that has gone, it gives no finding, as if its store were silent.
A store that went and came back between the first look and the last still passed, as would any further looks. So in a folder, the object and the checkpoint are now looked for through one descriptor. S3 has no such means.

## Test

`one_stores_checkpoint_does_not_vouch_for_another_stores_object` in `crates/engine/src/shared_store/vote.rs` changes the store in both directions, after each number of looks. It failed without the fix. `operations/exchanged_store.rs` exchanges two real folders as fast as it can.

## Cost

A search takes three round trips to the store where it took one, within the same ten seconds. That delays checkpoints and the chunks of imports, and no superstep.
