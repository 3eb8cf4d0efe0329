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

`operations/exchanged_store.rs` sends the looks to two stores in every order. Its forerunner, with one exchange, failed without the fix.

## Cost

A search takes three round trips to the store where it took one, within the same ten seconds. That delays checkpoints and the chunks of imports, and no superstep.

## What stays open

On S3, the chunk's put and the look for it can go to one server, and the looks before and after to another. That takes two exchanges and two returns within one upload, at the right moments for most voters.
Each read names one object, and no answer names its server, so further looks only ask for further exchanges. A listing is one answer, but a page need not hold both keys.
A multipart copy of both objects would tie them to one server. It was not built: every voter would write for each chunk, and the store's client has no such call.
No import [rests on such a search alone](../witnesses-that-cannot-know.md) any more. `limit_a_server_that_is_exchanged_and_put_back_vouches_for_the_others_object` is expected to fail. It has stores in memory in the servers' place.
