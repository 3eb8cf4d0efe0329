# One old snapshot made `threshold` advise four times the budget

Found by an independent tester (a model), reading the command.

## Cause

It added a snapshot's interval before it looked at the snapshot's age, so three days' alerts were divided by 33 days.

## Fix

A snapshot that is over eight days older than the newest is not read. The extra day lets weekly snapshots count.

## Test

`a_threshold_keeps_the_new_alerts_within_a_days_budget` now begins with such a snapshot, and fails on the release.
