# Rows from the middle of an imported file count twice if another has them too

## How it showed

`rows_from_the_middle_count_twice` imported a file of 10,000 rows, and then one that began with 30 from its middle. Both imports exited 0, and those calls counted twice. Up to a quarter of a file could escape so.

## Cause

Only single rows were sampled. One equal row may be another call, so it took a quarter of the sample to refuse a file.

## Fix

[Every row is compared exactly](../exact-imports.md), and one shared row is a question for the user. The script became `overlaps::rows_from_the_middle_of_a_file_are_refused_however_few_or_scattered_even_after_a_restore`, in `api`.
The rest of this page is about the guesses that came before, whose code and tests are gone.

## What was tried

Four consecutive calls with the same callers, callees and times are no coincidence. The cluster now keeps up to 1,024 such runs of each file, evenly spread (`import/runs.rs`), and the importer looks for them at every row of a new file.
One is enough to refuse it. That finds every stretch of four rows in a file of a thousand, and of four rows more than a 500th of any other, so the 30 rows are refused.

Sorted files with coarse times do share consecutive rows by chance. So a run must have four different calls, and either different times or four different callers, and a file with one time throughout has none.

That left a short stretch of a large file, and any part of an old one, which the script showed with `--large` and `--old`. To find every stretch, something must be kept of every row that was ever imported. The leader saves all that it knows in every checkpoint, so it takes an index in the store.

### A first index, which was not kept

It stored every fourth run, in segments that only a listing of the store named. A missing segment let the overlap in without a word, and so did a restored cluster. A damaged one kept a sound file out, anything could be stored under it,
it refused a sound pair of files with only dates, and files that shared their times cost the square of their rows.

### The index that is kept

The store has a four-byte hash of every row, in segments of 250,000, and the file's samples. The importer joins the hashes of every four rows, or sixteen, of all files whose times meet (`import/index.rs`, `import/stretches.rs`).

- **The record comes first, and implies the segments.** A file's record has its times, and its rows say how many segments there are. Each segment has a checksum, its number and the hash of the whole file. So one that is missing,
  damaged or of another version is a refusal that names the file, and importing that file again mends it. Only files whose times meet it are kept out meanwhile.
- **There are no orphans,** but for those of files that came in while a backup was made. A gateway stores a segment only from the source's owner, and only if it has just the size that the leader's record implies. A file that grows replaces its own. Storing first would have spared the moment
  in which a record has no index, which a second importer now waits out, but would have needed a collector.
- **No quota bounds it.** A writer who declares a file that it does not have can store four bytes for each declared row, at the rate of its uploads. Writers are trusted with the log's disk in the same way, and a quota would stop honest imports.
- **Backups copy it, and restores put it back.** A backup does not fail for an index, since the restored cluster notices what it lacks.
- **Coarse times take sixteen rows.** Twelve pairs of sound files of 183,000 rows were drawn from `tidewater simulate`'s graph: two weeks, or two switches in one week; with seconds, hours or only dates; sorted by time or by caller. The same ten pass
  with the index as without it. The other two share 27% of their rows, and the sample of single rows refuses them.
- **Exports that overlap in time need share no stretch,** if they are sorted by caller, say. But the known one then has all 16 of the new one's earliest calls, or of its latest, and that is refused too (`import/extremes.rs`).
- **While the store is out, rows still go in,** unless they must be compared with an index. The command then waits to store its own. Exiting with 0 at once would be kinder that day, but a job would delete the file, and every later file
  of its times would need `--anyway`.

### What an attack on it found

- **Its downloads were counted too late.** An answer is charged once it is whole, so one writer with 1,900 connections had a gateway fetch a segment for each, and took it from 84 MiB to 1,031 MiB.
  Room is now taken before the store is asked, and the same flood reaches 157 MiB (`a_token_with_no_room_for_an_answer_has_no_segment_fetched`).
- **The refusal's advice went round in a circle.** If two growing files had both lost their index, importing either said to import the other. Nor does another token store an index. It now says to give both to one command, with the owner's token
  (`two_growing_files_that_have_both_lost_their_index_go_in_as_the_refusal_says`).
- **A lost index kept files out after all its calls had left the window,** though those can no longer count. Such an index is now neither read nor stored (`the_index_of_a_file_is_not_needed_once_all_its_calls_have_left_the_window`).

None of the three tests passed without its change. The index brought two bugs: [a false file](false-file-keeps-imports-out.md), and [growth with age](indexes-outlast-the-window.md).

### What is left

The script is narrowed to this.

- **A few rows together cannot be told.** Two files with an equal row are the same bytes whether that is one call exported twice or two calls in the same second, so an importer can only guess or refuse.
  Two or three rows together are likelier to be an overlap, but a call and its return look the same, and we drew the line at four. Only an id in the row could settle it, and updates that are sent by the API or a feed have one.
- **Nor can rows that are scattered among a file's own (`--scattered`), short of a quarter.** The same holds for each of them, and sound files do share many: [three days with one constant time](../files-and-imports.md#knowing-a-file) about 4%, and the switches above 1.5% with hours.
  With seconds they shared under one row in 10,000, so a lower threshold there would be a better guess than ours. It would still be a guess, and none was built.

## Test

`imports::rows_from_the_middle_of_a_file_are_known_again_after_a_recovery`, in `api`, failed without the change. `consecutive_rows_from_anywhere_in_a_known_file_are_refused_wherever_they_come_again` tries every alignment for three sizes, and
`consecutive_rows_that_two_sorted_files_may_share_by_chance_do_not_keep_one_out` what must pass. `a_new_file_goes_in_even_if_a_few_rows_are_equal` required that twice ten consecutive rows pass, which is this bug. It now has
every second row there, and a file with stretches of three.

The tests of `indexes`, in `api`, cover a large file and its restore, shuffled exports, growth, an old file, an index that is lost, damaged or stale, a store that refuses, a second importer, and what a gateway takes. All failed on a binary without the index.
`four_rows_are_enough_if_they_have_seconds_and_differ_and_sixteen_otherwise` has the rule. Six importers were raced six times, three of them with four rows in common, and one of those three got in each time. The script exited 0 under `--large` and `--old` before those were taken out.

## Cost

Up to 10 KB for each of the last 100 files, in the leader, in every checkpoint and in the list of sources. An import of 3M rows into a new cluster took no more CPU that we could measure.
A sound file that does share such a run needs `--anyway`. Samples with runs have a new tag, and those without keep their layout, so no version changed.

The index takes four bytes a row in the store and in every backup, for good, and about 20 bytes a file in the leader. Records with one have a new tag too, which an earlier release cannot read, and segments are a new format.
A file with times is read once more to store its index, all of which is stored again whenever the file is given, and once more if its times meet another's. Four files of 3M rows over the same week were imported in turn, once each way, on a busy machine.
The importer took 2.2, 2.7, 2.8 and 3.2 s of CPU, against 1.1 to 1.5 s without the index, and at most 176 MiB against 154. Each import reads all of every index whose times meet its own, with 16 bytes of temporary files a row. Nothing larger was measured.

An import without `--anyway` no longer ends while the store is out. A store that has lost indexes keeps out files of their times until the old files are imported again, and for good, short of `--anyway`, if those are gone.
