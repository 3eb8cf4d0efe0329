# After a skip, an import exited 0 without the lost rows

## How it showed

An independent tester (a model) found it, reading the operator's tools and following their remedies. It took an import that had left a row out, was killed and was finished, and a later loss of one of its chunks.

## Cause

Finishing the import closed its ids, and a closed id passes for applied.

## Fix

[Finishing closes no id now](import-after-a-skip-is-refused-for-ever.md). Ids that others close were [mended later](import-after-a-skip-lacks-rows-under-closed-ids.md).

## Test

`overlaps::an_import_that_was_killed_while_it_left_rows_out_leaves_them_out_when_it_is_run_again`, in `api`, fails on the earlier binary.
