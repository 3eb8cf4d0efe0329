# With `poll_for_floor`, a read could go back for 15 s

## How it showed

It comes from [the project's own records](../single-reads.md). It needed a gateway that was cut off together with most coordinators, and an operator who replaced those at once.

## Cause

A poll asked witnesses that cannot know that they have been replaced, so it rested on a timeout.

## Fix

Polls are removed. The setting is still accepted, with a warning, so that gateways start as before.

## Test

The simulator's `hidden-floor` no longer allows any grace. No test was seen to fail, since nothing is left that could turn polls on.

## Cost

With that setting, a read without a floor takes about 10 ms on Kafka instead of 3.
