# A halt on the update log's missing files blamed the checkpoints, and outlasted the files' return

## How it showed

The only file of a running cluster's local update log was moved away for 20 s, and then put back. The cluster halted with "no checkpoint can be read, and the log no longer holds position 7", and was still halted 80 s after the file's return.
For that reason the manual advised putting the store back or restoring a backup, though nothing was lost. Deleting a log's files in order to copy others in begins in the same way.

## Cause

A reader took any position before the first file for a trimmed one, even if there was no file at all. And a halted leader [watched the log](halt-outlasts-a-log-that-is-put-back.md) only if that had changed, since no trim is ever undone.

## Fix

No trim takes the newest file, so an empty folder is now said to have been emptied. Older files that are missing cannot be told from a trim. So a leader that has halted on a trimmed position watches the log too, and asks for another epoch once
it reads from there as far as is known. The manual names this cause.

## Test

`an_emptied_folder_is_not_taken_for_a_trimmed_log` and `roles::a_halt_on_the_update_logs_missing_files_ends_when_they_are_put_back`, in `operations`. Both failed without the fix. The cluster above now goes on 11 s after the file's return.

## Cost

A leader that has halted on a position which really is trimmed asks the log for it every 16 s.
