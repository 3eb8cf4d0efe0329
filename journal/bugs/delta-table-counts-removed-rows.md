# A Delta table's removed files were imported

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. A table of 100 calls whose times had been corrected gave 200.

## Cause

`_delta_log` was passed over like any name with an underscore.

## Fix

The commits of the table that a file lies in are replayed, and a folder gives only live files. What they cannot settle is refused: deleted rows within a file, a log whose first commits are gone, and tables of Hudi and Iceberg. Refusing every Delta table would have stopped jobs whose tables only grow.

## Test

`files::a_table_gives_only_the_files_that_its_log_has_or_is_refused`, in `api`, fails on the earlier binary.
