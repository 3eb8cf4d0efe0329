# A trim that overtakes `verify` makes it call an import missing

**Found by** a developer (a model), when `activities_are_exact_after_a_trim_a_resize_and_a_restore` failed once on an overloaded machine.

**How it showed.** `verify` exited with "cannot read position 2 of the log: it needs the import ..., but that is missing". The workers had applied that import.

**Cause,** inferred from the code. `verify` reads from position 1 while it can, but its hold keeps only what follows the oldest checkpoint. The first trim, and the collection of its chunks, came during the download.

**Fix.** If the replay fails and the log has by then been trimmed, it starts again from the checkpoint.

**Test.** Only that one, by chance.
