# The Python client never got the answer to a query of over 15 s

## How it showed

An independent tester (a model) found it, reading the feeds' code. It ran the query anew until its patience ended, and blamed a sound gateway.

## Cause

Only evidence was allowed time for the gateway's work.

## Fix

Every request that needs a pin is allowed a further minute.

## Test

`test_every_inquiry_is_given_longer_than_a_gateway_may_work_at_it`.

## Cost

With one URL, a frozen gateway holds such a request for 75 s.
