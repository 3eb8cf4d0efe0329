# A token that had used up its sources could not even flag a number

## How it showed

Each imported file takes one of a token's 100,000 sources, and none is freed. With a budget of two that was used up, `tidewater flag` was refused.

## Cause

A reservation needs one new source in each epoch, and was held to the same budget. The refusal did not say that the budget can be raised.

## Fix

Reservations are not held to the budget, and the refusal says how to raise it. Sources are still not freed, and cannot be: an id must count as seen however long ago it came, so a
forgotten source would let a file count twice.

## Test

`sources::a_token_that_has_used_up_its_sources_can_still_flag_and_goes_on_with_a_higher_budget`. With reservations held to the budget it failed at the flag.

## Cost

A token can pass its budget by one source for each epoch in which it reserves ids.
