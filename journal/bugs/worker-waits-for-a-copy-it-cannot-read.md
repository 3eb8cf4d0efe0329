# A worker that could read neither a chunk nor the log's copy of it held every superstep up

## How it showed

By reading, and then in the simulator. The store had lost some chunks, and one worker that did not lead had been given empty logs. No superstep completed, although the other workers could read [the copies](import-lost-with-a-copy-of-the-store.md).

## Cause

The worker took its log's silence for an outage, and tried again for ever. Only leaders were examined for their logs, so nothing showed that it was the only one.

## Fix

If the store says that the chunk is lost and the log gives no copy for 30 s, the worker gives up the epoch with that reason, and reports its logs as failed. It is left out as `no_logs`, and looks at its control log again with each new epoch.

## Test

`a_worker_that_can_read_neither_a_chunk_nor_its_copy_holds_nobody_up`, in the simulator, of whose ten seeds nine failed with the fix switched off.

## Cost

An outage of the update log of over 30 s, while a lost chunk is being read, now costs a recovery.
