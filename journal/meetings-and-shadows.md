# Meetings, digests and shadows

## The problem

[Replicas](replicas.md) masked faults, but knew nothing of each other. Three things showed what that cost.

- A coordinator gave its own settings to every claim. After `programs` was changed one replica at a time, reads alternated between two definitions: at 40M subscribers,
  one had a score of 861 and then of 1,000, with both replicas in step.
- "In step" meant a lag under five seconds to a gateway, and a finished recovery to a coordinator. So the only current replica could make way while the other was still catching up.
- Nothing compared the replicas' results, and a replica that stayed down held the whole log.

All of these are now rules of the control log's fold, where stale and late records are harmless by construction.

## Being in step, with no clock

The fold has no clock, so "within a second" has to reach it as a record.

| Option | Why not |
|---|---|
| In step means at most one meeting behind | That allows a lag of two intervals, or ten seconds. Meetings every second would mend it, but a prototype's p99 was 584 ms with those, against 504 with one every ten seconds. |
| The last three meetings must be punctual | A recovered replica would wait ten seconds or more, for evidence that the first meeting has already given. |
| **The coordinator logs `Absent`** | Chosen. A replica has two numbers, the last meeting that it reached and the last that does not count, and is in step if the first is the greater. |

The same record covers silence and a worker that has given up, so there is one definition. A gateway still reports a replica as out of step if its own probes fail, because it
takes a living coordinator to log an absence.

Meetings come every five seconds while the log grows, and every 1.5 s while a recovered replica waits for one. An idle cluster has none. With a meeting every ten seconds
regardless, each would have caused a delta, and every 200 deltas a whole base, so an idle cluster would have saved its graph every half hour for nothing.

The first guess was that lateness should count from the first arrival of any kind. A shadow with a cheaper program is always first, though, and the only serving replica would
then have been out of step and free to make way. It counts from the first serving replica.

## Taking turns

Earlier, turns rested on claims having the same number, and on the loser deciding again. That holds only while every coordinator is honest about what it has read. A claim now says whether it is
voluntary, and the fold refuses one that would end the last serving replica in step. With three replicas that still lets two make way at once, so a change of settings also waits for
any other replica that is having its turn.

Going between two and three replicas used to restart replica 0. It needs no claim at all, so the fold now does it. Going from one to several still costs a recovery, because the numbering changes.

## Digests

Homes keep a running sum of their rows' hashes, and add it up in the closing barrier of a meeting's superstep. Scanning the table at each meeting needs no state, but would stall
a worker for every row that it holds, once in five seconds, and that is often enough to show at p99. A lone replica keeps no sum.

After a difference, the plan was to serve each recomputed epoch at once, and halt if they differed again. But a replica whose checkpoint is wrong would then be served for
another interval, by a cluster that knew it was suspect. So it stays hidden until it has agreed with another. The price is that two replicas, one of which is then lost for good, would never answer again. That, and a
halt in which neither is known to be right, is why `tidewater trust` exists.

Two orders of arrival needed care. The old wrong epoch could reach the next meeting before it had been stopped, and make the other side's sound recomputation look like a second difference, so
a refused epoch's digests no longer count. And with three replicas the first two may differ, so a disputed epoch runs on unread until the third has arrived or been found absent.

## Shadows

A reader can be behind the control log, so it cannot go by the served programs. The shadow's own claim carries the flag, and a reader shows it only after reading the promotion itself.

What a change of `programs` in the settings should do had three answers.

| Option | Result |
|---|---|
| Each replica takes it at its next epoch | The alternation above. |
| It starts a shadow, and waits for an operator | `up --programs other` would go on serving the old ones, unlike with one replica. |
| **It starts a shadow that promotes itself** | Chosen. If no replica is at work there is no pause to save, and the first claim serves the new programs directly. |

A promotion by command leaves the settings stale, so they count only when they change. At first that compared the programs with their defaults filled in, and a release with a new built-in model would
have silently displaced a team's own. It compares what the operator wrote.

A new release is not made a shadow by itself. That would need a release's name in every heartbeat, and a rule for spares and for cold starts. `tidewater shadow start` with no programs does the same by
hand, and an operator who forgets it still has the digests, at the cost of a pause if they differ.

## Formats

Reading the previous version is not enough for a rolling upgrade, because the old nodes must read what the new ones write, and so must a release that one goes back to. So a shared format changes in two releases.
The test needs other builds, and a real one would double the time of a build. `testing/releases` links the same library once more, and converts every payload on its way in and out. It therefore tests the procedure
and the conversion, and cannot test a change in the fold's rules. Those need the same two steps: a release must understand a record before any release writes it.

## What the simulator found

The scenario in which a replica stays down failed in 10 of its first 22 seeds, for a reason that had nothing to do with trimming. The dead replica's workers were still voters on what the store holds, and they were half of the
machines, so the sound replica could not save a checkpoint. Storms had never shown it, because every fault in them heals. Only replicas that are in step now vote, if there are any.

## Measured

One run on one machine, in a development build, with a load average of about 150 on 32 cores, so the times say little. It had 200,000 subscribers, three workers in each of two replicas, and 2,000 updates a second.

- The cut was 10.0% with one replica, and still that with no moves after a restart with two.
- Under the stream, `shadow start` took 8 s, `compare` 4 s for all 206,064 subscribers, and `promote` 0.07 s.
- Over the 45 s that held all three, no batch was refused and no read missed. Freshness was 53 ms at the median, 218 ms at p99 and 376 ms at worst. `verify` was exact afterwards.

What meetings and digests cost has not been measured here, and nothing has been run at a realistic size.

## What a second reader found

Following the manual to its last sentences found five faults in these rules. Each had passed every storm, because no simulated operator changes their mind.

- "If not, trust the other instead" left the first replica served too. On real processes both were disputed again within a second. By the rules, once `verify` had taken six meetings the second would also borrow
  the first's checkpoints, and both would agree on the wrong graph. Trusting one replica now halts any that was trusted before. Refusing a second `trust` was the alternative, but a wrong first choice must be mendable.
- A disputed replica that stayed halted for `trim_after` gave up its checkpoints, though they might be the only right ones. It now holds the log until two others agree, which costs only disk.
- A shadow went back to serving from the checkpoints that the release on trial had written. It now always borrows, which costs it its cache in each recovery.
- `shadow stop` served a shadow that was known to differ. Marking it disputed would have hidden its answers, but with two replicas the next meeting would have stopped both, so the order is refused instead.
- A replica that awaited its turn as a shadow became one at its next fault, even if it was the only one at work, or disputed. A disputed shadow is never compared, so neither replica of two was ever served again.
