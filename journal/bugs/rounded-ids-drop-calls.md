# Ids that were rounded or null made an import drop calls

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. With `--id`, a file whose ids a spreadsheet had saved as `2.02603E+17` exited 0 with 1 of 500 calls. Ids of `NULL` did the same.

## Cause

Any text was hashed as an id, and nothing asked whether two records with one id were one call.

## Fix

Such an id makes a bad row. That cannot catch ids that were cut to fifteen digits, or counters that begin again each day, so a repeated id is also held against the first record's call, which the index has. The import is refused if both the ends and the time differ, or the ends of several records and of over one in a hundred.
Refusing every difference was rejected, since a record that comes again with a corrected time is what `--id` is for.

## Test

`whole_imports::a_field_that_different_calls_share_is_refused_as_an_id`, in `api`, fails on the earlier binary. `exports::an_id_that_many_records_would_share_makes_a_bad_row` has the forms.

## Cost

An import that repeats ids also reads the calls in the index of those runs, which is up to twice as much.
