# An import was taken whatever the memory limit

## How it showed

In `plain_import_ignores_the_memory_limit` workers reached several times their limit. In `one_chunk_passes_the_memory_limit` one chunk did the same, and met them again in
every epoch. The scripts exit 0 since 7669cd4.

## Cause

Batches stopped counting against the room once the graph had 50,000 edges, and a chunk was always taken if nothing was waiting.

## Fix

Every write is charged the most that it can take until a superstep has measured it (`writes/memory_admission.rs`). A chunk that cannot fit gets 413. Workers also check between the
steps of their work. See [admission](../admission.md).

## Test

`room::tests::gateways_share_the_room_and_get_it_back_with_each_superstep` counts the writes that are taken. It was seen to fail without the comparison with the room.

`memory::the_calls_of_one_hub_are_charged_to_one_worker` sends batches to frozen workers. It was seen to fail without that comparison.

`memory::neither_a_large_chunk_nor_endless_marks_take_the_room_for_inserts` requires the 413. It was seen to fail without the check of a chunk's size.

## Cost

Inserts stop at 84% of the limit. The charges are estimates, which a program that keeps much for each vertex, or one enormous hub, can pass.
