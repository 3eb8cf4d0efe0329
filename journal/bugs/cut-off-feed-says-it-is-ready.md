# A feed that was cut off from one broker said that it was ready

## How it showed

An independent tester (a model) found it, reading the feeds' code. It read nothing for 90 s, with no lag.

## Cause

A round counted once any broker had answered.

## Fix

A round needs an answer from the group's broker, and a feed is ready only while each of its partitions' leaders has lately told its end.

## Test

`a_feed_is_not_ready_while_the_leader_of_one_of_its_partitions_is_silent`. The group's broker has no test of the project's own.

## Cost

None.
