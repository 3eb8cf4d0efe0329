# Calls that had already left the window were acknowledged without a word

## How it showed

A sender whose clock was behind by more than the window got 200 for every batch, and none of its calls reached the graph. Nothing in the answer or the metrics said so.

## Cause

Such a call has no effect by the window's rule, and the gateway never compared a batch with stream time.

## Fix

The acknowledgement has `late`, the number of the batch's inserts that had left the window by the newest superstep that the gateway knew. A metric counts them, and
the Python client returns the number and warns. The calls still have no effect. They cannot be refused, since a late call is valid, and shares its batch with punctual ones.
The Rust client, and so `import` and the feed, do not pass the number on; for those the metric tells. Bulk chunks are not counted.

## Test

`clocks::a_sender_is_told_how_many_of_its_calls_have_already_left_the_window` in `api`, and `test_calls_that_have_already_left_the_window_are_counted` in Python, failed before the change.

## Cost

One comparison for each insert at the gateway, which was not measured. The field is left out when it is 0.
