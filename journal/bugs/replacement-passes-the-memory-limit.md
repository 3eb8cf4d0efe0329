# A replacement took a worker past its memory limit

**How it showed.** A file had been imported with the wrong column as `--dst`, so that three million rows made 7,000 edges. It replaced itself with the right column. Every epoch then ran out of memory, until an operator added some (`replacement_takes_a_worker_past_its_memory_limit`). It came with [the replacement in one step](../replacing-a-file.md), and no release had it.

**Cause.** The gateway charged only the rows beyond the old file's number, and nothing can hold a replay back.

**Fix.** All new rows are charged.

**Test.** `as_many_rows_on_far_more_edges_do_not_take_a_worker_past_its_memory` in `api/undo/replacements.rs`.

**Cost.** A cluster with no room for both files refuses a replacement that might have fitted. Its operator undoes the old file, and then imports the new one.
