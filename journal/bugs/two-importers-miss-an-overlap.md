# Two importers at once missed an overlap between a large file and a small one

## How it showed

The guide admitted it. A file of 30 rows was imported while one of 20,000 that had those rows was being checked. Both imports exited 0.

## Cause

An importer that had been overtaken read its files again only if their samples shared a row with the other's. A large file's sample seldom has any row of a small one.

## Fix

It always reads them again, and so finds whatever it would have found had it begun later.

## Test

`imports::a_small_file_that_gets_in_while_a_large_one_is_checked_is_looked_for_in_that`, in `api`, which failed without the fix.

## Cost

One more reading of an importer's files each time that another gets in before it. One of them always gets in, so they cannot hold each other up for ever.
Many importers of large files are slower side by side than one command that is given all the files.
