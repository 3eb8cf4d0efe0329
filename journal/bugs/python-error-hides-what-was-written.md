# The Python client said that nothing was applied when 20,000 calls were

## How it showed

In `python_error_hides_what_was_written`, row 25,000 of 30,000 was bad. The error blamed row 5,000, and said that nothing was applied.

## Cause

A write goes in batches of 10,000, and the client passed on the gateway's words about the last batch.

## Fix

Every error of a write has `saved` and `in_doubt`, and says them. `row` counts over the whole write. A batch is in doubt if any attempt at it may have been carried out,
even if a later attempt was refused. An error that is not the client's own, such as an interrupt, gets the same words as a note.

## Test

`test_an_error_says_which_update_was_bad_and_how_many_were_saved` and `test_a_refusal_after_a_lost_answer_leaves_its_batch_in_doubt`, which failed before the fix.

## Cost

`Refused.row` has changed its meaning for writes of over 10,000.
