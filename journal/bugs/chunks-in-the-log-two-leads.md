# Two leads about the log's copies of chunks were no bugs

## How it showed

By reading [the fix that logs a copy of each chunk](import-lost-with-a-copy-of-the-store.md). A chunk that is sent again is logged again in full, and the log can be trimmed between a chunk's first pieces and its record.

## Cause

The first is so, and is so of every write: a gateway keeps nothing, and repeats are dropped by the leader, after they are logged. By reading, each sending is charged to its token's budget of uploads by the chunk's whole size, and its rows apply once.

The second needs the oldest kept checkpoint to end between the pieces and the record, for all of `trim_after`. The store then has the only copy of that chunk, as it has of everything just before it, which is what `trim_after` allows.
If the store loses it too, and the newer checkpoints that hold it, the cluster halts and names it. That is `trimmed_calls_are_lost_with_a_copy_of_the_store`.

## Fix

None was needed.

## Test

Both were only read. `a_copy_of_any_size_is_read_back_unless_it_is_another_object_or_lacks_a_piece` shows that a copy which lacks a piece counts as none, and a trimmed piece takes the same path.

## Cost

There is none.
