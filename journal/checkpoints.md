# Checkpoints and recovery

**Partly superseded by [small-store](small-store.md).**

## The problem

At full size the graph was about 65 GB when written out (one worker's base measured 110 MB; [it is now a third of that](recovery.md#the-48-seconds)), which takes minutes to store. With whole checkpoints only, a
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

## On a slow network

With each worker machine's link capped at 100 Mbit/s, a large superstep cost a healthy worker its heartbeats for two
seconds. The needless recovery filled the links again and caused another, and results stood still for 80 s. I had thought that
heartbeats on their own connection and thread were enough; they share the link's losses all the same. A worker now reports how
long its supersteps are taking, and is given twice that as grace, up to three more timeouts (`9a6530c`). One that dies while the
cluster is quick is noticed as soon as ever. No worker was taken for dead in the capped runs after that.

Two more things showed. PageRank under hash placement kept those links full for 25 s at a time, and twice a frame was lost and the
epoch ended; presumably a starved connection reached its 8 s limit. I left that for later, and was wrong to: among 608
workers on 38 machines, an import lost seven epochs in three minutes the same way, and the kernels counted about a hundred
connections each that had timed out. Workers now keep their last two hops' frames, and send one again when asked (`9f96b0b`). A base's upload seemed to be what stalled results for 7 to 11 s on such a link,
and [is now paced](recovery.md#pacing-bases).
