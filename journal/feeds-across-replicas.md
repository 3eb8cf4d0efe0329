# A feed of alerts across replicas

The design in force is under [Shared cutoffs](#shared-cutoffs). What comes before that is the one that it replaced.

## The problem

Replicas end their supersteps at different cutoffs. A feed that has told of cutoff 30 from one replica, and goes on with another's superstep from 27 to 34, tells again
whoever crossed between 27 and 30. It also leaves a subscriber on the wrong side for good, if they crossed by 30 and were back by 34. The first version therefore told a gap at every
change of replica, so the one fault that replicas exist to hide still made a fraud desk read all its scores again.

## The options

| Option | Why it lost, or what it costs |
|---|---|
| Simply go on | Wrong. It is now a planted bug. |
| Tell only at meetings, where all replicas agree | Every alert would wait up to five seconds. |
| Compare both replicas' crossings since the last meeting, pin the new one, and tell the net difference | Right, but every change of replica costs a pin, and whatever crossed and came back during the second of the change is never told. |
| Compare since the last cutoff that both had, and pin only if a row is missing | Chosen. |

## Any common cutoff will do

Results are a function of the cutoff, so a meeting is nothing special: it only guarantees that a common cutoff comes every five seconds. The first home of each replica therefore
records every cutoff at which a superstep ended, and a feed looks for the last that both have. This matters most to a feed that is resumed after its replica has gone. It cannot read
back what it told, but if the other replica has its very cutoff, as in any lull, there is nothing to read back.

## The pin is seldom needed

After the comparison, the subscribers who are on the wrong side at the new replica's next superstep are nearly always ones that crossed in that superstep, so history has their rows.
The feed then tells those, and every later superstep as it was. Only a subscriber who went there and back within one of the new replica's supersteps has no row, because history
leaves out changes of labels. Then the feed pins, looks the rows up, and tells everything up to the pin as one superstep. In 100 simulated runs built to provoke it, with a write every
few milliseconds and values that flap, 22 of 124 changes of replica needed the pin, and none had a gap.

We considered telling that subscriber's correction late, at the pin, and all other crossings on time. It loses nothing, but between the two a client's set would be no
superstep's set. "After each event you have the reference's set at its cutoff" is a promise that can be checked, so it won.

## What is left

A client that is away when its replica is lost needs to know who was above the threshold at a cutoff that no living replica had. The other replica cannot say, since a subscriber may have gone
there and back within one of its supersteps. But the gateway that the client had does know, so it keeps the trails of the last eight feeds to end. In the scenario `resumed-feed`, 15 seeds of 20 had a gap
without that, and none of 60 with it. On another gateway there is still a gap. Putting the trail into the event's id would close that too, but it can hold 60,000 crossings. Keeping history on backups
would cover only the loss of one machine, at twice the memory.

## Wrong guesses

- The first rule left a replica only when another had a later cutoff than it, and 5 simulated seeds of 100 stalled a feed: a replica can complete a superstep and be lost before the feed has asked.
  A feed now also leaves a replica whose home does not answer.
- Candidates were at first tried in order with a limit of five seconds each. A frozen replica that had been ahead came first, and the simulator's `masked` check failed on it. An attempt now ends as soon as its candidate lags, and since nobody lags in a lull, it begins with a probe of one second.
- A feed that can leave only with a gap waits two seconds for its replica, and each superstep of that replica started the wait anew. So a slow replica that still ran supersteps for pins held the feed
  for as long as it was slow. One simulated seed showed it, and the probe above was a wrong guess at its cause. The wait now goes on for as long as the replica lags.
- Whether a client had been told of disputed results was judged by the disputes still open. A client that came back after its replica had been mended went on with no gap, and kept its false alerts.
  The control state now remembers the highest superstep that a refused epoch can have had.
- Histories were bounded only by bytes, which under a heavy load can be less than the time between meetings. With replicas they now grow up to eightfold to reach back over three meetings.
- Only the first home lists the cutoffs, and the last one before a run was taken for the cutoff at which the run starts. That is false if another home has meanwhile started its history anew, at a
  superstep that the first has yet to complete. A storm found the feed passing over a whole full run with no gap, minutes after `told` was written. Such a run now claims no cutoffs.

## Shared cutoffs

All of the above left [a crossing that only one replica had shown](bugs/brief-crossing-is-not-told.md) untold, with no gap, if that replica was lost or had just recovered. The survivor has the same
supersteps whether or not such a crossing happened, so no work in the feed could mend that. The replicas had to stop choosing their own cutoffs.

The control log now has one list of cutoffs. A leader that has reached the newest proposes the next, and the first proposal to follow a cutoff wins. Every superstep of every replica ends at a listed cutoff.
One that passes over a listed cutoff is a *leap*, and its homes give no run of crossings that spans it. A feed needs nothing but its place: the trail, the interleaving, the pin and the changes of labels are gone.

| Option | Why it lost, or what it costs |
|---|---|
| Keep own cutoffs, and tell a gap whenever another replica cannot be read | Sound, but a gap at nearly every failure under load, which replicas are there to hide. |
| Let the first *declaration* fix the cutoff | A declaration is logged after the updates are applied. Two idle leaders take different records at the same moment, so the later one has already leapt. Leaps would be the rule in a thin stream. |
| Hide a superstep that another replica has passed over | Homes answer from their newest table, so reads would wait for the next superstep. |
| Agree before applying | Chosen. The quickest replica waits for one more append to the control log in each superstep, and never for another replica. A follower is spared that append and the cadence, which helps it catch up. |

- **A replica that is behind leaps over the oldest cutoffs, not to the newest.** The last ones are just those that a feed has not yet read if the quickest is lost. It keeps as many as it can take in half a second, by the
  median of its last five supersteps. Time since a cutoff was listed would not do: a paused leader reads them all at once.
- **A full run** cannot know its cutoff beforehand. It goes on to the next listed one, or proposes its own.
- **A shadow, or a disputed replica, only follows** while a serving one is in step. With cheaper programs it would otherwise set a pace at which the serving replica leaps, and feeds would have gaps.
- **The feed stays with its replica** until that lags, fails or leaps. Only a replica that is behind leaps, so a feed drifts to the quickest by itself.

### What it costs

The acceptance check with two replicas of two workers, 20,000 subscribers and 590 updates a second, while a worker was killed, frozen and slowed and then a whole replica killed. Development builds ran in turn
on four cores of a very busy machine. No read was refused, and every recomputed answer was right. Nothing has been measured at a realistic size, or on Kafka, whose appends take longer.

| Freshness, ms | Median | p99 | Worst |
|---|---|---|---|
| Own cutoffs | 32, 25, 25 | 66, 54, 62 | 126, 118, 135 |
| Shared cutoffs | 33, 29, 30 | 69, 75, 67 | 100, 405, 118 |

The simulator's `masked` holds with its limits unchanged. With each replica on cutoffs of its own again, 8 seeds of 8 fail `told` in both `lost-crossing` and `recovered-crossing`.
