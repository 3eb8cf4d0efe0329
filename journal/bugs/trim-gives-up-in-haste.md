# A trim of Kafka's log gave up after two seconds

## How it showed

`conforms_and_refuses_what_it_cannot_trust` failed once on an overloaded machine, because its trim timed out. Nothing is lost by that, but a Kafka that is always as slow would never be seen to trim.

## Cause

A trim makes a new client, connects, and waits for every live replica. It had the limits of one question on a connection that is open, which are short so that a failover is.

## Fix

A trim has 15 s, in the client, on its socket and in the call around it.

## Test

`rides_out_the_loss_of_one_broker_after_another` now ends by freezing a follower and trimming. Without the fix it failed, as the trim gave up after 2.1 s. It lets a trim fail in any other way, as a slow machine may make it.

## Cost

While a follower is frozen, a trim can hold up the coordinator's other collecting for those 15 s, once for each of the two logs.
