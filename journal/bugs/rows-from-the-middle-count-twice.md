# Rows from the middle of an imported file count twice if another has them too

## How it showed

`rows_from_the_middle_count_twice` imported a file of 10,000 rows, and then one that began with 30 from its middle. Both imports exited 0, and those calls counted twice. Up to a quarter of a file could escape so.

## Cause

Only single rows were sampled. One equal row may be another call, so it took a quarter of the sample to refuse a file.

## What was tried

Four consecutive calls with the same callers, callees and times are no coincidence. The cluster now keeps up to 1,024 such runs of each file, evenly spread (`import/runs.rs`), and the importer looks for them at every row of a new file.
One is enough to refuse it. That finds every stretch of four rows in a file of a thousand, and of four rows more than a 500th of any other, so the 30 rows are refused.

Sorted files with coarse times do share consecutive rows by chance. So a run must have four different calls, and either different times or four different callers, and a file with one time throughout has none.

The script is narrowed to what is left, which is of two kinds.

- **Single rows, wherever they are, cannot be told.** Two files with an equal row are the same bytes whether that is one call exported twice or two calls in the same second, so an importer can only guess or refuse.
  Refusing would turn away sound files: [three synthetic days with one constant time](../files-and-imports.md#knowing-a-file) share about 4% of theirs. Two or three rows together are likelier to be an overlap, but a call and its
  return look the same, and we drew the line at four. Only an id in the row could settle it, and updates that are sent by the API or a feed have one.
- **A short stretch of a large file (`--large`), or any of an old one (`--old`), could be told, but not in bounded memory.** To find every stretch of k rows, something must be kept of every k rows that were ever imported: about two bytes a row
  for runs of four. The leader holds what is known of files, and saves it in every checkpoint, so that cannot be there. It would take an index in the store, with requests, budgets and a place in backups of its own, and plain imports would
  then stop whenever the store does. That was not built.

## Test

`imports::rows_from_the_middle_of_a_file_are_known_again_after_a_recovery`, in `api`, failed without the change. `consecutive_rows_from_anywhere_in_a_known_file_are_refused_wherever_they_come_again` tries every alignment for three sizes, and
`consecutive_rows_that_two_sorted_files_may_share_by_chance_do_not_keep_one_out` what must pass. `a_new_file_goes_in_even_if_a_few_rows_are_equal` required that twice ten consecutive rows pass, which is this bug. It now has
every second row there, and a file with stretches of three.

## Cost

Up to 10 KB for each of the last 100 files, in the leader, in every checkpoint and in the list of sources. An import of 3M rows into a new cluster took no more CPU that we could measure.
A sound file that does share such a run needs `--anyway`. Samples with runs have a new tag, and those without keep their layout, so no version changed.
