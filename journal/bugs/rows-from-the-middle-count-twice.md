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
  for runs of four. The leader holds what is known of files, and saves it in every checkpoint, so that cannot be there. It takes an index in the store.

### An index in the store

One was built, and is not kept. The importer stored every fourth run of each file through three new requests, in segments that were named for their first and last times. It compared a new file with the segments whose times met its own,
eight million runs to a reading. With it the script exited 0 under `--large` and under `--old`.

- **Cost.** The store kept 2.0 bytes a row, for good. Four files of 3M rows over the same week were imported in turn, once each way, on a busy machine. The importer took 2.1, 3.2, 3.4 and 3.8 s of CPU, against 1.4 to 1.6 s without it, and the last took
  162 MiB against 129. By its design, files that share their times cost the square of their rows: each is read once more for every 32M rows of the others.
- **False refusals.** Twelve pairs of sound files of 183,000 rows were drawn from `tidewater simulate`'s graph: two weeks, or two switches in one week; with seconds, hours or only dates; sorted by time or by caller. Ten passed either way.
  Both pairs of switches with only dates share a quarter of their rows by chance. The sample of single rows refuses the one that is sorted by caller. The index refused the other too, which has eight equal runs, and which the sample of runs lets in.
- **It was not sound.** A missing segment let the overlap in without a word, and so did a restored cluster, since no backup had the index. A damaged segment kept a sound file out. A writer could store 80 MiB of rubbish under it, with no budget to stop it.

None of this shows that it cannot be done. It needs each file's record to name its segments, a place in backups, a budget, a rule for coarse times, and an answer for plain imports while the store is out. Time ran out before those were built.

## Test

`imports::rows_from_the_middle_of_a_file_are_known_again_after_a_recovery`, in `api`, failed without the change. `consecutive_rows_from_anywhere_in_a_known_file_are_refused_wherever_they_come_again` tries every alignment for three sizes, and
`consecutive_rows_that_two_sorted_files_may_share_by_chance_do_not_keep_one_out` what must pass. `a_new_file_goes_in_even_if_a_few_rows_are_equal` required that twice ten consecutive rows pass, which is this bug. It now has
every second row there, and a file with stretches of three.

## Cost

Up to 10 KB for each of the last 100 files, in the leader, in every checkpoint and in the list of sources. An import of 3M rows into a new cluster took no more CPU that we could measure.
A sound file that does share such a run needs `--anyway`. Samples with runs have a new tag, and those without keep their layout, so no version changed.
