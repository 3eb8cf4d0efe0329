# With two replicas, a crossing that a read showed is neither told nor in a gap

Mended: [replicas now share their cutoffs](../feeds-across-replicas.md#shared-cutoffs). The first fix, which is described here and has been removed, held only while the replicas kept up and answered.
The two cases that it left are the scenarios `lost-crossing` and `recovered-crossing`.

## How it showed

The independent audit paused one replica for some tens of milliseconds, flagged a number, read a score of 1000 from the other replica, and took the flag off.
A feed of alerts on the paused replica went past that read's superstep with no alert and no gap, 4 times in 10. Its script was brief_crossing_is_not_told.py.

## Cause

Each replica ends its supersteps at cutoffs of its own. Reads come from whichever is ahead, but a feed read the crossings of only one.

## The first fix

Before a feed tells a run of its own replica's, it reads the others' crossings up to the same cutoff, and waits up to a second for them to get there (`reader/feed/other_replicas.rs`).
From a cutoff that both had, the crossings say who is on different sides at every later superstep of either (`reader/interleaving.rs`). If nobody crossed and came back unseen, the run is told as before.
Otherwise the feed tells every replica's supersteps in the order of their cutoffs, so that after each event the client still has exactly the reference's set.

That needs a vertex's row at a superstep in which it did not cross, as when the feed's own replica sees no change at all. A home finds it as the next change found it, or else in its table.
So with several replicas it also keeps the changes of ids alone, which the history leaves out (`publish/relabellings.rs`). If it has forgotten them, the feed has a gap.

## What was tried

The first version also read replicas that lag. In seed 7 of `switching-feed`, reading one with slow links held the feed up for more than the four seconds allowed. A replica that lags is now left out, as it is for the feed's own place.

These remain:

- **The only replica that showed the crossing fails, lags or is silent before the feed has read it.** Take two runs in which one replica shows a superstep at a cutoff that the other passes over, and is lost at once.
  In one a score crosses there and comes back, and in the other it does not. The surviving replica has the same supersteps and crossings in both, so the feed must either say `gap` in both, which is the gap at nearly every failure
  under load that replicas promise to hide, or in neither. Only computing that cutoff again could tell them apart, and a replica cannot go back.
- **A replica has no cutoff in common with the feed since its last full run,** which lasts until the next meeting at most if it is in step, or has forgotten the last one. Its crossings then have nothing to start from.
  Telling who differs would take a comparison of all results at two past supersteps, which nobody keeps.

This is a limit of replicas that choose their own cutoffs, not of every design. If all ended their supersteps at the same cutoffs, there would be nothing to miss. But they would have to agree on each through a log before computing it,
and the quickest would have to wait for the slowest, or else a pause would again make one pass over cutoffs that another has shown. That gives up hiding a slow replica from reads, and it was not built.

## Test

`a_feed_tells_the_brief_crossings_that_only_another_replica_has_shown` runs the scenario `brief-crossing`, which counts the crossings from each replica's superstep to the next by the reference. With the reading of other replicas
switched off, 29 seeds of 30 failed, and with it none. The audit's script told 10 crossings of 10, three times. The rest is shown by brief_crossing_is_lost_with_its_replica.py and brief_crossing_is_lost_after_a_recovery.py, which those scenarios have replaced.

Since events of two replicas now alternate without any move, the fault test of replicas also looks in the gateways' logs for a feed that has changed replica with no gap.

## Cost

- With several replicas, a feed asks every replica's homes, and goes at the pace of the slowest that is less than a second behind. When another replica fails, alerts wait up to a second or two for it.
  With two replicas of one worker under a steady stream, on a busy machine, the median time from a flag to its alert was 81 and 84 ms, against 75 and 71 before.
- Each home keeps up to 4 MiB more, only with several replicas.
- Until a replica with wrong results is found out, feeds on the others may pass on its brief crossings, as reads may show its scores. [A gap then follows](false-crossing-has-no-gap.md).
- A token's feeds fetch two at a time, and keep their turn while they wait for another replica, so with many feeds those waits can add up. This was not measured.
- Requests and responses have version 14.
