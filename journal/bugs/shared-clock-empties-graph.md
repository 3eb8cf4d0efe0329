# Setting the clock of a cluster on one machine emptied its graph

## How it showed

With every node's clock set a year ahead at once, as under `up` when the machine's is, a call without a time was taken and dated by it. This had been
written off as looking just like a pause of the machine.

Reading the same code showed a second fault. With workers on two machines, a gateway whose machine had been paused kept to its old time, and answered punctual calls
with 422, which a feed takes as final.

## Cause

Whatever the voters agreed on became the present, however far it was from the last. Readings were kept as offsets from a monotonic clock that stands still
while the machine sleeps, so a leap had to be believed. And an old time that was kept against one of two machines counted as certain.

## Fix

Readings are now offsets from uptime (`CLOCK_BOOTTIME`), which counts sleep. A running gateway does not follow clocks that leap together by more than a tenth of the
window, unless stream time bears the new time out. It takes what is safe by both times, and answers 503 to the rest, until the clock is set back or the gateway is restarted.

While only its memory speaks against a later machine, a gateway answers 503 to a call that is punctual by that machine. It gives the old time up once stream time has passed it.

## Test

In `operations`, `clocks::a_clock_that_every_node_shares_is_not_followed_when_it_is_set_far_ahead` and
`clocks::a_call_that_is_punctual_by_the_other_of_two_machines_is_not_refused_for_good` failed before the fix. The first follows both ways out. Two unit tests
of `reader::clocks` cover leaps backwards, short leaps and the word of stream time. No test puts a machine to sleep.

## Cost

A clock that is rightly set by more than a tenth of the window looks the same, as after a host has paused a virtual machine for so long. Unless another gateway
has moved stream time on, inserts without a time, and those far ahead of stream time, then get 503 until the gateway is restarted. The refusal says so.
Since [the fix for a wrong clock at the start](clock-is-wrong-at-the-start.md), the way out is `tidewater confirm-time`.
A shorter leap is followed, and can take up to a tenth off the window.
