# Before the first checkpoint, a full witness moves nothing to the store

**Open.** Writes stop, and nothing is lost.

**Found by** an independent tester (a model), trying to break [the fix of a returning coordinator's backlog](returning-witness-fills-its-disk.md).

**How it showed.** A new cluster's worker and one coordinator went down just after the first write, and 55 MiB more were written. That coordinator returned, with a disk of 40 MiB, as another was lost. It spilled nothing, and no write was taken for the 120 s watched, though the worker was back. Writes went on once the third coordinator was started.

**A wrong guess.** We blamed the rule that only declared updates are spilled. A trial build that spilled undeclared ones too still spilled nothing. It would not be safe either: a rebuild takes a spilled record without counting who had it, and an undeclared one may have lost its place to an acknowledged one.

**Cause.** With the same outage after a first checkpoint, the unchanged build spilled 40 MiB and took writes, 3 times of 3. By reading, `spill` takes a store for the cluster's only if it has a checkpoint that the control log names. The first needs a superstep, which needs this witness's vote.

**Why it is open.** That check keeps the only copy of a record from going to a share that is not mounted. The store's anchors are no substitute, since a witness may have put them there itself. The cluster's mark in the store, or the other nodes' word that they see each spilled object, might be. Neither has been built.

**Test.** `testing/open-bugs/witness_cannot_spill_before_the_first_checkpoint.py`. It must end the worker before that checkpoint, so it depends on timing.
