# A fault test gave up on making its own topics

## How it showed

On three loaded cores, `partitions::stale_leader::a_feed_moves_on_without_it` failed with `OperationTimedOut` while it made its topics, before it had started a feed or made a cut. The controller's log has the second topic twice, 1.2 s apart.

## Cause

The test's client has the logs' settings, which give a request 1.5 s. The test raised the limit on the whole call, but the library takes the request's own from the limit on the operation.

## Fix

The test raises that too, and takes a topic that turns out to exist as made. Nothing that it asks of the system has changed.

## Test

The same test.

## Cost

None.
