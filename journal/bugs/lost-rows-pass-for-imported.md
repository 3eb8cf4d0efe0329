# Rows that an undo had lost passed for imported

**Found by** a tester, on real processes.

**How it showed.** A file had left rows out for another, which was undone with `--accept-loss`. Importing it again exited with 0, and said that all its rows had been imported before.

**Cause.** A row that is left out uses its id.

**Fix.** The import exits with 3, and says that the file can replace itself, which brings the rows. It does not do so unasked, since that takes an admin and a replay.

**Test.** `what_was_left_out_for_a_file_is_not_lost_with_the_one_that_replaces_it`.
