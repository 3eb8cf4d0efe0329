# A batch with fields is refused for ever by a worker that is nearly full

**Found by** a developer (a model), when a test of reloading hung for a quarter of an hour in one run of CI.

**How it showed.** A worker stood just below the 80% of `memory_limit` at which it is full. A batch of 10,000 calls with fields got 429 on every try. Memory was not full, so nothing moved the window and nothing made room.

**Cause.** Until memory is full there is meant to be room for one batch. That room was the charge of a plain batch, 9.4 MB, and one with fields is charged up to 10.2 MB. It takes a small cluster, in which 4% of all workers' memory is less than that. The test hung only when its last superstep happened to end in the gap.

**Fix.** The room is at least the charge of the batch that is being judged, whatever it holds. So it is taken once nothing else waits. The test's loop is now bounded.

**Test.** `any_one_batch_is_taken_until_memory_is_full`, which was not run on the old code. Instead a real worker was filled to 99 of 128 MiB in small steps: the old build then refused each try of a whole batch, and the new one took it.

**Cost.** One more multiplication for each write.
