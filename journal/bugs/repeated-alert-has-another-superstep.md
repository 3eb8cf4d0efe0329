# With replicas, a repeated alert had another superstep

## How it showed

An independent tester (a model) found it, reading the feeds' code. One crossing was sent under 3001 and then under 3000. Likewise a read at 3000 could show a change whose alert said 3001.

## Cause

Each replica has its own number for a cutoff, and an alert bore that of whichever replica told it.

## Fix

A gateway gives alerts the lowest number of their cutoff. The event's id keeps the replica's own number, and clients resume from that.

## Test

`a_feed_has_no_gap_when_its_replica_is_lost_whether_it_is_open_or_is_resumed_afterwards`.

## Cost

An alert's `superstep` no longer names a replica. A rule's catch-up still bears its pin's number.
