# Checkpoints and recovery

## The problem

At full size the graph is about 55 GB when written out, which takes minutes to store. With whole checkpoints only, a
recovery would replay minutes of the log through the one sequencer, and could not be fresh again in ten seconds.

## What a delta is

| | Size | Replay |
|---|---|---|
| The changed vertices, whole | One call to a hub rewrites millions of ties | Simple |
| The changed pages | Random updates touch most pages within seconds | Simple |
| **A journal of outcomes: "this link is now that"** | About 30 bytes for each end of an update | On each worker, with no window, sequencer or peer |

The journal was built. It is bounded: one that outgrows its base gives up, and the next checkpoint is a base.
Deltas go on being added to the old base while a new one uploads, so a slow store never lengthens the replay.

## One path

A first start, a crash, a resize and a large import all end in the same superstep, which computes *afresh*. Computed values
are never saved: they would double a checkpoint, and a bug in them would outlive a restart.

That superstep sends every value to every mirror in every round, and is most of a recovery. Two things trimmed it. A value
that repeats the round before is not sent (`48f94d9`), and who listens to each vertex is worked out once for all rounds of
a sweep (`5eb0b5d`).

## What this costs

Every failure costs every worker a reload and a full run, however small the failure. Adding or retiring a worker does
too. Rebuilding only the lost partition would be quicker, but needs the survivors to roll back an unfinished superstep,
which is a second path through the code that runs only when things are already going wrong.
