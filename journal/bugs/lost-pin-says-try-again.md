# A pin that a recovery had ended was answered "try again" for ever

## How it showed

In `lost_pin_says_try_again` it got 503, where the documents promise 410. The script exits 0 since 7669cd4.

## Cause

The loss of a pin that the client had named was treated like that of one which the gateway can make again.

## Fix

An export checks a named pin first, and answers 410 if it is lost (`routes/exports.rs`).

## Test

`reads::a_pin_that_a_recovery_has_ended_is_gone_and_not_worth_trying_again` exports three tables after a kill. It was seen to fail without that answer.

## Cost

None.
