# A first batch was not told that a call waited

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

A cluster's first batch had a wrong date. The call waited, and the acknowledgement had no `early`.

## Cause

The gateway estimated `early` with a rule of its own, from its newest superstep, and gave 0 if that had no stream time.

## Fix

If any call is beyond the time that is sure to count, the gateway asks the leader after logging the batch. Without an answer in 250 ms, it reports all such calls.

## Test

`wrong_dates::a_first_batch_is_told_that_a_call_waits`.

## Cost

Such a batch is acknowledged up to 250 ms later. A live stream's batches never are, once the gateway has heard of a superstep.
