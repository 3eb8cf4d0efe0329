# Overlaps counted twice after a wrong date

**Found by** a tester, on real processes.

**How it showed.** In a replay, a file was dated a month late. Files that came after it, and the one that replaced it, were not compared, and their shared calls counted twice once it was gone.

**Cause.** Comparisons, spans and indexes went by the present stream time, which an undo can take back.

**Fix.** They go by [the settled time](../replacing-a-file.md#the-horizon-of-comparisons). Indexes stay for up to `undo_for` longer.

**Test.** `files_are_compared_in_the_times_that_a_wrong_date_has_ended`.
