# Stream time leaps only on evidence

**Superseded by [until](until.md).** This rule now only replays what earlier releases logged.

Stream time was the plain maximum of unchecked dates. So [one live call ended a replay](bugs/one-call-ends-a-replay.md): 1,000 calls of last month, one without a time, and 1,000 more of last month left one edge.
[Wrong clocks at a first start](bugs/machines-agree-on-a-wrong-time.md) did the same to 100 punctual calls. Both had been called impossible, because a stray call looks just like the first call after the replay.
That is true of the one call. It is not true of the hundredth, so the rule waits for the hundredth. [The API's page](finer-rules/writes.md#time) states it.

## Refuse, or acknowledge and wait?

| Option | Why not |
|---|---|
| Refuse the call until an operator confirms | It is the more honest answer, and keeps the plain maximum. But refused calls leave no trace, so no number of them is evidence, and every change from history to live calls needs an operator. A gateway judges by a superstep that may be old, so it would also refuse a quick replay. One such row would stop a feed's whole partition |
| Refuse until stream time has stood still for five seconds | Built earlier. A replay that paused for six seconds was emptied |
| A quantile of the times in place of their maximum | It changes every ordinary answer, and an edge's eight counters cannot hold calls from the future |
| **Acknowledge, and keep the call in the sequencer** | Chosen. It is a function of the log, so replicas and `verify` agree. The price is that a read at the call's position may lack it, so the acknowledgement, the status, the metrics and an alert all say so |

## What differs from the first trial

- **A record is judged at its end.** The trial judged each row, so a wrong date in the first row of an empty graph was applied, and the other 1,000 rows were late.
- **30,000 calls wait at most, not a million.** Waiting calls are charged nothing, and all come at once. A million may take 864 MB, and 30,000 fit between the smallest worker's limit and the point where it stops. Against a
  sender that goes on, a larger number only buys seconds. The first live calls after a replay are late by 0.15 s at 200,000 updates a second, and not by 5 s.
- **The record says what its gateway knew** (`Dating`): the latest time allowed, what that followed from, and who sent it. Whether the stream has been at the present is then the sequencer's own state. A mark that the gateway set
  by its last superstep would have been wrong after each restart. Records without a dating, as release 0.1.0 logged them, are applied as they were then.
- **Being at the present is never forgotten.** If it were, a writer that retried one batch through an outage would make the next punctual batch wait.
- **A call beyond the latest allowed time is never released.** Otherwise the `confirm-time` that follows mending wrong clocks would release the very call that they had dated a year ahead.
- **An expiry finds waiting calls by an index.** The trial scanned them all for each expiry.

An ordinary call costs one comparison, one division and one counter. No time was measured.

## The graph before the leap

If wrong dates go on, they become evidence. So a leap that ends over a third of the calls keeps the checkpoints before it, and `backup --up-to` reaches them. A backup's `Hold` would not do, since it lapses five minutes after its taker
falls silent. The sequencer knows the leap, and the leader has the control log mirror that, so any later leader finishes the job. The hold ends once both stream time and real time have gone on for a window, or an operator confirms the time.
At first the log was not trimmed until then, which at the full rate is 3 TB for a week. Now [the store gets the records that lead up to the leap](bugs/leap-stops-trimming.md).

## Files

Workers read a bulk chunk's rows without the leader, so those cannot wait. But the importer reads its files whole before it sends a row, and there a refusal is both possible and plainer. It counts rows by the same slices, asks the leader for its counts,
and walks through them with the leader's rule. The rows that would wait are bad rows, so `--rejects` works on them. A few that end under a third of the graph are taken, since a small file after a weekend is no mistake.

## Dates that climb

At first any step of a tenth of the window was free, so eleven wrong dates, each that far from the last, emptied a graph over HTTP. Scattered wrong dates did too, since each released the next that waited.
Those are also what a stream that has gone quiet looks like, but waiting can be mended and an empty graph cannot. So a step now needs the importer's ratio: one call leading up to it for each hundred that it ends.

- *A debt that every new call pays off* fails, because the replay's own calls pay for the wrong dates.
- *Counting only what the one step ends* lets smaller steps through: 70 calls would empty a graph of 100,000.
- *Looking back one tenth for the calls that lead up* has an ordinary call wait after a pause of nearly a tenth. With two, wrong dates can cost a graph two tenths of its window.

## One rule, counted from every starting point

There were three judges: of near calls, of waiting ones and of files. Each had a way through, for [scattered dates](bugs/scattered-wrong-dates-empty-the-graph.md), [the same in a file](bugs/import-takes-scattered-wrong-dates.md) and [one row](bugs/one-imported-row-ends-most-of-the-graph.md).
`leap::Rule` replaces them. For each recent slice as a starting point, it holds all that has ended since against all that has come since. So small steps cost what one long step does, and no state says when a leap began.

These options were weighed by arithmetic, and only the last was built.

| Option | Why not |
|---|---|
| One ratio for all calls | At ten, a stream waits whose nights have a twentieth of its days' calls. At a hundred, one wrong date in a hundred empties the graph |
| Only waiting calls within a window of the step are evidence | A stream that is thin after a pause would wait until 30,000 had come |
| Trust the median of the last few calls | One short burst of wrong dates turns all that have gathered into evidence |
| **Use the order of arrival** | A quiet stream's calls follow each other, and earn a hundred. A wrong date among right ones earns ten, and as a waiting call nothing, since each call that counts takes a tenth of that away. So wrong dates do not add up over a long replay |

Every move of stream time passes one function, which notes a leap: over a third of the graph has ended in a time that has under a tenth as many calls. To tell that from a chunk of dense history, a chunk's record now has its rows' counts by slice.

An independent tester (a model) broke the first version of this within the hour:

| What showed | Cause | Now |
|---|---|---|
| A replay that was sorted by caller waited at a weekend | Each call that counted cancelled a whole waiting call | It cancels a tenth |
| In a long file, wrong dates added up if five came together | Only the last of each run was cancelled | Files count as the leader does |
| After a wrong leap, the status named a harmless one of weeks before | A hold now outlasts a replay | Both are kept. The later is named if the stream between them outweighs the first graph |
| A feed stopped, since its thin partition had run ahead | Stream time seemed to rest on too few calls | It is believed if twenty slices of the window have calls |
| With a slow leader, punctual calls were `early` | The estimate was every call beyond the reach | It is those beyond a gap |
| The retry of an applied batch got 422 | Refusals for dates ignored ids | The gateway first asks the leader for the source's highest id |
| A batch just after a trial call counted for nothing | No superstep had told of that call | A large first batch asks the leader, for up to 2 s |

A changed rule would replay a stored log to another graph. So gateways log new kinds of `Sender`, and the old rule holds until the first of those.

## What it does not stop

- Wrong dates can cost any graph two or three tenths of its window, and by a file a third.
- Wrong dates that come together, and are a tenth of the graph, or a hundredth if they climb in order. That is just what a stream looks like that has moved on. The graph is kept from where a third had ended.
- A graph of 0.1.0 has no counts, so for one window it is guarded by [an estimate](bugs/long-replay-stalls-after-an-upgrade.md).
- A wrong date in a graph of a few calls. Up to 1,000 right calls are then `late` at each gateway, and [the rest are refused](bugs/trial-call-voids-a-replay.md).

Three of these limits were weighed again, by argument and not by trial. Each stays, since a sound stream gives the very same log.

| Limit | The sound stream that looks alike | What a narrower rule would do to it |
|---|---|---|
| Wrong dates end up to a third of the window | The first call after a night, or a small file after a weekend, which is two sevenths of a week | Every quiet morning would wait, and such a file would be rejected |
| 30,000 waiting calls force a leap | A thin partition that has run ahead of the others, or live calls beside a replay | The leader has no memory to hold more. Refusing them would make dead letters of right calls. The graph from before is kept |
| A gateway takes 1,000 late calls | A new cluster whose first senders empty their old buffers | Its first batches would get 422, and a feed would stop. The acknowledgement counts them as `late` |
