# One row of today shut a history out for good

**Found by** a tester's script on real processes: one of 5,001 rows was imported, and the window could not go back even after an undo.

**Cause.** An import objected only if every row was old, and nothing ever took `has_calls` back.

**Fix.** An import that would keep only a thin tail is refused. A cluster whose calls have all been undone may move its window anywhere.

**Test.** `wrong_dates::one_row_of_today_shuts_no_history_out_and_an_undo_frees_the_window`, which failed before the fix.

**Cost.** An import of which under a tenth counts reads its files once more.
