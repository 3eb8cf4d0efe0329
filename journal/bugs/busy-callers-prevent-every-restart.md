# Busy callers' calls could never be loaded again

Found by an independent tester (a model), reading the checks of memory.

## How it showed

Two workers held 4,000 senders of 1,000 texts each in 96 of their 128 MiB. After a restart, every epoch ended with "it is out of memory: it needs 187 MiB". Long reasons of flags did the same now and then.

## Cause

A worker fetched all of a checkpoint, decompressed it, and then demanded room for four times its bytes. That suits packed edges. Activities and notes are as large in a base as in memory.

The same mistake was in three more places. A repair demanded 16 times a piece's bytes, activities included. A handover took every vertex for 200 bytes. And a base's parts were queued without bound while the store was slow, which doubled the activities.

## Fix

Loading no longer estimates by bytes. Objects stay compressed until their turn, a base is read one part at a time and a delta 256 KiB at a time, and real memory is looked at between the steps (`checkpoint/unpack.rs`). Under a limit, only a few deltas are fetched ahead.

A repair charges a piece's edges and its activities apart. A handover counts activities' bytes, and frees each once it is sent. A part of activities is encoded only when the store has taken the one before.

A smaller factor for activities was not tried: the stored bytes themselves do not fit beside a full graph.

## Test

`crates/tidewater/tests/api/reloading.rs` fills a worker until inserts are refused, with busy and with quiet callers, and restarts it under the same limit.

## Cost

Under a `memory_limit`, deltas beyond 2% of it are fetched after the base has been read, and not meanwhile. Under 1 GiB, fewer than 32 are fetched at once.
