# Time and age

Three defects had one cause: something that lasts, stream time or the wait before a trim, rested on one process's word. The audits
missed them because every node and client that they ran shared one right clock, no run outlasted a coordinator's memory, and the one test of
a full window sent a *new* batch with a later time, which a real writer never does. The simulator had no wall clock at all.
The options below that were not chosen were reasoned about, and not built.

## What the present is

A gateway whose clock was a year ahead dated one call, and the graph was empty for good. With a window of ten minutes, a sender 58 minutes
early did the same, since the guard was an hour whatever the window.

- *The lead judges each time as it applies it.* That would make the graph depend on a clock, and the call is already acknowledged by then.
- *Limit how fast stream time may move.* That ends replaying history at any speed.
- *The earlier of two clocks.* It is safe against a clock that is ahead, but one that is behind then refuses every punctual call, which a feed turns into dead letters.
- *The coordinator collects clocks from heartbeats.* It hears everyone, but a new gateway could then take no write without a coordinator.
- **Each gateway asks, and takes the median.** The smallest cluster has three clocks in reach: the gateway's, the worker's and the coordinator's.
  A reading is kept as an offset from monotonic time, so it stays good while its node is down, and a write waits for no one.

A machine has one vote, or its many workers would outvote the rest. Monotonic time stands still while a machine is suspended, and all kept readings
are then behind together. From inside, that looks like the gateway's own clock being set, so either discards them all.

A replay cannot be guarded. A call dated today in the midst of last year's is exactly what the end of a replay looks like, and so is the first call
after a long outage. Telling them apart takes an operator's word, or votes among sources, which would make the graph depend on who sent a call.

## A full window

A refused insert used to log its own time. A writer retries the same batch, so the window moved once and never again; and in a replay one refused
batch could move it by any amount.

- *The lead moves time whenever memory is full.* There is one lead, so the rate is easy, but it would wear away a graph that nobody is trying to add to.
- **A gateway that refuses an insert logs stream time plus the real time for which it has seen that stand still.** The record holds a time and not a step, and
  the count restarts when anyone else moves it, so forty gateways are no faster than one.

With a window of 45 s and two workers of 128 MiB, a retried batch was taken after 23 s, on a busy machine. Before, it was still refused after 100 s.

## The wait before a trim

It lived in the active coordinator's memory. A date in the control log would survive, but one wrong clock could then trim at once, or never.
So the coordinator logs the monotonic time that has passed since its last sweep, under a revision that only one writer can win. A restart loses one sweep,
five seconds. At most sixteen points wait, since the state goes to every worker with each epoch.

The control log was trimmed only along with the update log, so by default it grew by a record for every superstep, for ever. A snapshot stands in for it, so it is now always trimmed.
