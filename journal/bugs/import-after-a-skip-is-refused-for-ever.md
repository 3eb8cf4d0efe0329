# After a skip, a file that had left rows out could not be imported again

## How it showed

An independent tester (a model) found it, reading the operator's tools and following their remedies. Each try said to import that very file first, and 490 calls stayed lost.

## Cause

An importer did not know which claimed rows had been left out, so it closed the ids and compared the rest anew. A source with gaps cannot be closed.

## Fix

It reads from the file's index which rows were sent, and sends the claimed rows again under their own ids. If the index is lost too, the refusal stays, and says how to go on.

## Test

`whole_imports::a_file_that_left_rows_out_brings_back_what_a_skip_has_lost`, in `api`, fails on the earlier binary.
