# With a spare, an upgrade by shadow compared the old build with itself

Found by an independent tester (a model), reading the roster.

## Cause

While the shadow's worker restarted with the new build, a spare with the old one took its place. A spare keeps its place, so the new build computed nothing, and was promoted.

## Fix

A replica that is on trial with the served programs takes no new stand-in, and gives up those that it has as soon as its own workers can replace them. Giving them back alone would have left some seconds in which the spare could be promoted.

The price is that such a shadow runs on fewer workers, or not at all, while its own are down. It answers no reader.

## Test

`crates/serve/coordinator/src/membership/tests/trials.rs`.
