# A row that was left out widened its file's span

**Found by** a tester, on real processes.

**How it showed.** One row was dated 2000. A feed that skipped imported times then dropped all its calls of the days before the file.

**Cause.** The span began at the earliest row, whether that counted or not.

**Fix.** It begins at the earliest row that counts, and that the file's own latest row leaves in the window. A stray date within the window, or in a cluster without one, cannot be told from a true one.

**Test.** `a_span_has_all_the_seconds_that_a_files_times_stand_for_and_none_of_a_stray_row`.
