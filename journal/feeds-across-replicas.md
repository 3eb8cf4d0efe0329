# A feed of alerts across replicas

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
