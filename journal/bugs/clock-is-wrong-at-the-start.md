# A gateway that starts while a clock is wrong cannot always tell

## How it showed

- `lone_machine_starts_with_a_wrong_clock` restarts a cluster on one machine with its clock a year ahead. One call without a time was taken, and of 201 calls one was left.
- `new_gateway_believes_the_last_machine` does the same to a cluster of two machines of which one is down, with a gateway that starts after the epoch has shrunk.
- In `one_of_two_clocks_stops_inserts`, one of two machines is a year behind when the gateway starts, and stream time is old. Punctual calls get 503. Nothing is lost.

## Cause

A new gateway remembers no time. On one machine, a clock that is a year ahead gives it the same readings, log and store as a start after a year's outage, and then the
window must move. With two machines that differ, the readings are the same whichever is right, so taking the later time would be
[the first bug](one-machines-clock-empties-graph.md) again.

## What was tried

A gateway that is running when the clock is set [no longer follows it](shared-clock-empties-graph.md). That rests on uptime, which says nothing across a boot.

Nothing was built for the start. Only a word from an operator, or a clock on a further machine, could tell the cases apart. The second script could be met by having a new gateway
doubt one machine whenever a worker is missing. That would also refuse inserts without a time on any single machine that lacks a worker, though every clock is right.

To avoid all three, put workers on three machines or more, or start the nodes only once the machine's clock has been synchronised.

## Test

The three scripts exit 1, and their controls 0.

## Cost

None.
