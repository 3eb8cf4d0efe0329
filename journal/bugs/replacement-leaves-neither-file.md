# A replacement left neither file

**Found by** a tester, on real processes.

**How it showed.** The old file was undone, and the new one then refused: once for want of room in the store, and once because a stream had written into the freed span.

**Cause.** The undo and the import were separate steps.

**Fix.** [One record swaps the two](../replacing-a-file.md), which also has the costs. What streams and other files had left out for the old file now guards the new one from an undo.

**Test.** `the_old_file_and_its_span_stay_until_the_swap_whatever_comes_between`, and `any_history_of_imports_replacements_undos_streams_and_kills_leaves_the_calls_of_a_plain_model`.
