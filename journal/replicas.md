# Replicas

## The problem

A superstep takes tenths of a second, but a lost worker stops every result until the rest have noticed, loaded a checkpoint and made a full
run. [Recovery](recovery.md) says where that time goes. The failure timeout alone is 2 s, so no tuning brings it under a second.

Recovering in place would save the loading and keep the full run. Rebuilding only the lost part would need every table that a superstep
overwrites to be undoable, and does nothing for a slow worker. Neither was built. Results are a function of the log, so a second set of
workers can have them already. That doubles the cost, so one replica stays the default.

## Numbers without agreement

A reader must not go back, whichever replica answers. If the control log handed out numbers in order, a slow replica would give a
higher number to a lower cutoff. If replicas agreed on cutoffs, each would wait for the other. So the number is worked out from the cutoff,
with a digit for the replica and two for the supersteps that share a cutoff. A leader that has used those up logs an empty record.

A lone replica still counts 1, 2, 3. Using the formula there too would have been one rule fewer, but an idle cluster that was still migrating would
then write to its own update log, which nobody who runs one replica has asked for. The price is an origin, fixed when a cluster gains its second
replica, and the rule that only a claim for replica 0 changes the number of replicas.

While no updates come, the sound replica can have the floor's cutoff under a lower number, and would stay there for ever. Leaders could
pass each other's numbers unasked, but two would then take turns without end. So a reader asks, and only for a number that has been declared.

## One pool of workers for each replica

A coordinator judges a worker against its peers, and counts the first blame of each epoch. Teaching all of that about replicas would have
touched every rule. Instead each replica has a pool and a `Membership` of its own, which know almost nothing of the others, and spares are heard by every pool.

## Taking turns

Growth or a retirement must not end the epoch of the last replica in step, and two replicas must not each make way on the strength of the other.
That looked like a new rule for the control log, but one was there already: epoch numbers are counted over all replicas, and the first claim of a number wins.
The loser decides again, and then sees that the other is recovering.

## Skipping

One replica may read an import's object just before it is lost, and another halt on it. Skipping that position would give the two different
graphs at one cutoff. So a position is skipped only when every replica has halted on it, and otherwise the halted one borrows the other's checkpoints.

## The feed of alerts

Replicas end supersteps at different cutoffs, so a feed that simply went on with another would repeat some crossings and miss others. It stays
with the replica of its cursor, and tells a gap when it has to leave. The first rule left a replica only when another had a later
cutoff than it. In the simulator, 5 seeds of 100 then stalled a feed. That rule cannot leave a replica which completes a superstep and is lost before the feed has asked, since with no further
update nobody gets ahead of it. The comparison is now with the feed's own cutoff. Carrying on without a gap is not built.

## Planted bugs

Five are caught: trimming behind the fastest replica and collecting another replica's unfinished checkpoint (`kept`), never asking a replica to pass a number (`masked`),
a feed that goes on with no gap (`told`), and the last replica making way (`gated`). Two more were tried and not caught, so they are not in the list: a first floor taken from
replica 0 alone, in 300 storms, and a pin accepted below the floor, in 100 losses of a replica. Both need a replica that lags at just the wrong moment, which no scenario yet arranges.

## Measured

One run of the acceptance check, with 20,000 subscribers, 1,000 updates a second and two replicas, in a development build on a very busy machine (a load
average over 200 on 32 cores). A worker was killed, frozen and slowed, and then a whole replica killed. Freshness was 26 ms at the median, 83 ms at p99 and
297 ms at worst, and no read was refused. Nothing has been measured at a realistic size yet.

## Dropping a replica

A review found that going from two replicas to one forgot the second's checkpoints at once, and they were then collected. Had the survivor's own been
damaged, behind a trimmed log, that would have destroyed the only good copy. The survivor now keeps them until it has committed one of its own.
