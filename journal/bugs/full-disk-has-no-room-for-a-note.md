# Writes stopped when the store and every worker shared one disk that was wholly full

## How it showed

By reading, and then on images of ext4 and of XFS that had the store and the only worker's `dir`, and not the logs. Once either was filled to the last block, each write got a 503.

## Cause

The store takes no receipt on a full disk, so [a worker must note the write](write-with-no-witness.md). The note is an empty file. A full ext4 refused the folder for the first, and a full XFS refused any new file, even in a folder that it had.

## Fix

Both let a file be renamed. A worker makes a spare file in that folder when it starts. If a note cannot be created, it renames its last note, or else the spare (`entrusted.rs`). On both images the writes were then acknowledged.

## Test

`a_disk_that_takes_no_new_object_still_notes_one_write_after_another`, and `a_worker_starts_with_a_spare_file_that_can_become_the_note_of_a_write` in `operations`. The first failed with the renaming switched off, and the second without the spare file. No test fills one, since to mount it needs root.

## Cost

There is none. A worker that has only ever had a wholly full disk has no spare file, and cannot be a witness.
