# A feed took an index that it could not use for an empty one

Superseded by [a feed's marks](../feed-marks-with-their-calls.md): a feed no longer compares its calls with rows.

An independent tester (a model) found it, reading the feed's check of imported files.

## How it showed

With a leaf of a file's index damaged or deleted, or a file that release 0.1.0 had imported, a feed counted 100 of 100 of that file's calls again, and logged nothing.

## Cause

A missing node was taken to have left the window, a damaged one likewise, and a file without a claim was passed over.

## Fix

The feed lists the files again and asks where the window is. If a call that can still count needs the same part then, it exits with 78, and names `--reindex`.

## What was rejected

Reading the indexes of 0.1.0 would stop fewer feeds. But they are not in the order of time, so a feed would have to hold them whole, and a match would still prove nothing.

## Test

`a_feed_stops_at_an_index_that_it_cannot_read_until_that_is_made_again` and `a_feed_stops_within_the_times_of_a_file_of_the_first_release_until_that_is_given_again`, in `feeds::imported`. Both failed without the fix.

## Cost

After an upgrade from 0.1.0, a feed stops at any call that is dated within one of that release's files, until the file is given again or the feed has `--anyway`.
