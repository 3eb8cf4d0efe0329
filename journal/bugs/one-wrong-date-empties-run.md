# One wrong date emptied `run --window`

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. With one row of 2062, `run` wrote 2 of 1,000 subscribers and exited 0.

## Cause

`run` and `train` had a reading of their own, without an import's guards.

## Fix

They use the importer's first reading, as for an empty cluster, with this machine's clock. If every call is ahead of that, as made-up ones may be, none is refused for it. `--trust-times` turns both guards off.

## Test

`files::run_and_train_take_a_wrong_date_for_a_bad_row_as_an_import_does`, in `api`, fails on the earlier binary.

## Cost

Files are read once more, and a pipe is copied to a temporary file.
