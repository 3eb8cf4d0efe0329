# `import` failed while the audit file's disk was full

**Found by** an independent tester (a model), filling that disk.

**How it showed.** The command exited with 1 and imported nothing, though calls are to flow whatever becomes of the audit file.

**Cause.** It first asks for the region, and a caller's first request to a reader's route waits for its line.

**Fix.** That route shows nothing of the graph, so it is only counted.

**Test.** `what_an_import_asks_first_does_not_wait_for_the_file`. The tester's script showed the failure.
