# With workers on two machines, a clock that is behind can stop inserts

## How it showed

In `one_of_two_clocks_stops_inserts`, one of two machines is a year behind from the cluster's first moment. Punctual calls get 503 until it is mended. Nothing is lost.

## Cause

The gateway cannot tell which clock is right, and takes only what is safe by both.

## What was tried

Gateways now [leave a note of the time](clock-is-wrong-at-the-start.md). If the two machines have ever agreed, and one has since neither booted nor had its clock set, a new gateway believes that one.

The script is left, since its machines have never agreed, and for that no fix is possible. Add a year to every clock in it, and it is a cluster in which one machine is a year ahead, with the
gateway and the sender on that machine. Every difference between two readings is the same, and so are the logs. There the call must be refused, or [every punctual call after it is lost](one-machines-clock-empties-graph.md).

## Test

`of_two_machines_that_differ_it_believes_the_one_whose_clock_is_undisturbed`, which fails if the note is ignored. The script still exits 1.

## Cost

None.
