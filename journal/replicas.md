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
replica, and a recovery whenever it goes from one replica to several or back.

While no updates come, the sound replica can have the floor's cutoff under a lower number, and would stay there for ever. Leaders could
pass each other's numbers unasked, but two would then take turns without end. So a reader asks, and only for a number that has been declared.

## One pool of workers for each replica

A coordinator judges a worker against its peers, and counts the first blame of each epoch. Teaching all of that about replicas would have
touched every rule. Instead each replica has a pool and a `Membership` of its own, which know almost nothing of the others, and spares are heard by every pool.

## Taking turns

[Meetings, digests and shadows](meetings-and-shadows.md) has how replicas take turns, check each other and change their programs.

## Skipping

One replica may read an import's object just before it is lost, and another halt on it. Skipping that position would give the two different
graphs at one cutoff. So a position is skipped only when every replica has halted on it, and otherwise the halted one borrows the other's checkpoints.

## The feed of alerts

It has [an entry of its own](feeds-across-replicas.md).

## Planted bugs

Five are caught: trimming behind the fastest replica and collecting another replica's unfinished checkpoint (`kept`), never asking a replica to pass a number (`masked`),
a feed that goes on with no gap (`told`), and the last replica making way (`gated`). Two more went uncaught at first: a first floor taken from
replica 0 alone, in 300 storms, and a pin accepted below the floor, in 100 losses of a replica. Both need a replica that lags and is yet the quickest to answer. Chance
seldom arranges that, so the scenario `lagging-replica` does.

## Measured

One run of the acceptance check, with 20,000 subscribers, 1,000 updates a second and two replicas, in a development build on a very busy machine (a load
average over 200 on 32 cores). A worker was killed, frozen and slowed, and then a whole replica killed. Freshness was 26 ms at the median, 83 ms at p99 and
297 ms at worst, and no read was refused. Nothing has been measured at a realistic size yet.

## Dropping a replica

A review found that going from two replicas to one forgot the second's checkpoints at once, and they were then collected. Had the survivor's own been
damaged, behind a trimmed log, that would have destroyed the only good copy. The survivor now keeps them until it has committed one of its own.

## Backups of results stay

For a while several replicas kept no backups of their results (`c2d66a1`), which saved 4.7 bytes an edge, on the grounds that the other replica has a copy. But that copy helps only if it can pass the
readers' floor. On real processes, with three workers a replica and the coordinators frozen so that nothing recovered, a lone replica with a frozen worker answered 60 reads of 60. Two replicas with
one frozen in each answered 32, and a serving replica beside a shadow answered 41. Nothing was wrong, but two replicas must never be worse than one, and a shadow can run for days. So the backups came back,
and the scenario `fault-in-each` holds them there. Keeping them only during a trial would have raised memory by a tenth just when an operator is not expecting it.
