# The status said that any zone could be lost while Kafka's controllers could not do without it

## How it showed

The journal of the drill admitted it. With one controller down, or two in a zone, `tidewater status` still said "survives the loss of" each.

## Cause

Kafka's client library can learn nothing of the controllers, and the status did not say what it had left out.

## Fix

Each watcher posts its controller's zone. The active one publishes the zones of those that keep up, in the *name* of a setting of all brokers, since Kafka hides the values of settings that it does not know (`roll_call.rs`).
A gateway reads that, and sees that a controller is still active by a request which only that can refuse. What cannot be known is named in `unjudged`: gateways, the store, and controllers without zones or watchers.

## Test

`zones::the_status_knows_which_zones_kafkas_controllers_cannot_do_without` in `faults` freezes one controller and then two. A unit test in `health/zones.rs` has the layouts.

## Cost

In a cluster with zones, each gateway asks Kafka four more questions every 5 s.
