# A killed worker left its drafts in a folder store for good

## How it showed

An independent tester (a model) found it, while recording clients under kills and power cuts. `1.sequencer#1` stayed after all else of its epoch had been collected.

## Cause

The library writes `KEY#N` first and hides such names from listings, and collectors delete only what is listed.

## Fix

A writer touches its draft every second. A deletion starts a sweep of its top folder, such as `checkpoints`, which removes drafts whose dates stay the same for 8 s. That covers caches and imports' chunks too.

## What else was tried

All were dropped on paper. Listing drafts would show objects that cannot be read. A draft's age depends on another machine's clock. Sweeping at each listing could reach a user's own files.

## Test

`the_draft_of_a_writer_that_was_killed_goes_when_other_objects_are_collected`, and a unit test in `store/drafts.rs`.

## Cost

A walk of the folder at most every 2 s. The put of a writer that is frozen for 8 s fails, and is repeated.
