# Under ACLs, a feed needed a group that nothing named

## How it showed

An independent tester (a model) found it, reading the clients' code. With every right on its own group, the feed exited at once.

## Cause

Its probes and its reader of letters named the group `tidewater-feed`, which they never join.

## Fix

They name the feed's own group.

## Test

None of the project's own, since its feeds' Kafka has no ACLs. The tester's script showed it.

## Cost

None.
