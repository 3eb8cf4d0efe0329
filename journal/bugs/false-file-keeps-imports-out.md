# A writer that declares a false file keeps other imports out, and can fill the store

## How it showed

`false_file_keeps_imports_out` declares a file whose times meet all others, and never stores its index. Another token's import of a sound file then exits 1. The same writer stores 20 indexes of files that have sent no row, and all are taken.

## Cause

It came with [the index](rows-from-the-middle-count-twice.md). A missing index must be a refusal, or an overlap would get in unnoticed, and nothing shows whether a declared file exists.
An honest file does the same if it has stray dates, and both it and its index are gone. Uploads of segments are charged to the token's rate, but nothing bounds their sum, and trimming does not reach them.

## What was tried

At first no cure was built. Passing over a file that has sent no row would let two racing importers both in, and a false one need only send a row. Bounding an index by the rows that its source has had fails too, since a writer can close any ids, as the script does.
A fixed quota would stop honest imports one day.

The way out works: an admin takes the source over, and declares its file without an index. The script's `--control` does that, and the import then goes in. Rubbish must be deleted from the store by hand.

## Fix

[The index is now stored before the record](../exact-imports.md), and a gateway takes no record whose index the store lacks. Objects are named by their content, so none can be made to look damaged.
A false file then keeps out only rows whose keys it has. Objects that no record refers to are deleted within two hours.

A token may now have 2 GiB of index for rows that it has not sent. Each node has a marker in the store, where all gateways see it, until the rows of its run have come or the node is gone. The leader counts the ids that were closed unused, so a closing
does not pass for rows. Clearing the markers at the claim would have been simpler, but a claim costs a writer nothing. The index of rows that were sent has no quota, as the log has none.

## Test

`indexes::a_false_file_keeps_no_import_out`, in `api`, in which the script's declaration gets 422. The sweep has a unit test in the gateway's `indexes.rs`.
`shared_budgets::the_index_of_rows_that_were_never_sent_has_a_budget_and_that_of_other_rows_has_none` failed without the budget.

## Cost

A gateway looks for each new object once. An import waits for the store, even with `--anyway`. Each node also costs a listing, an empty put and a deletion. Not timed.
