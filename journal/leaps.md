# Stream time leaps only on evidence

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

If wrong dates go on, they become evidence. So a leap that ends over half of the calls keeps the checkpoints before it, and `backup --up-to` reaches them. A backup's `Hold` would not do, since it lapses five minutes after its taker
falls silent. The sequencer knows the leap, and the leader has the control log mirror that, so any later leader finishes the job. The hold ends once stream time has gone on for a window, or an operator confirms the time.
Until then the log is not trimmed, which at the full rate is 3 TB for a week. That is why it raises an alert.

## Files

Workers read a bulk chunk's rows without the leader, so those cannot wait. But the importer reads its files whole before it sends a row, and there a refusal is both possible and plainer. It counts rows by the same slices, with the cluster's edges at stream time,
and looks for a gap after which a few rows would end over half of the calls before it. Those are bad rows, so `--rejects` works on them. Since it sees all rows at once, it also catches dates that climb by small gaps, if each ends a hundred calls.

## Dates that climb

At first any step of a tenth of the window was free, so eleven wrong dates, each that far from the last, emptied a graph over HTTP. Scattered wrong dates did too, since each released the next that waited.
Those are also what a stream that has gone quiet looks like, but waiting can be mended and an empty graph cannot. So a step now needs the importer's ratio: one call leading up to it for each hundred that it ends.

- *A debt that every new call pays off* fails, because the replay's own calls pay for the wrong dates.
- *Counting only what the one step ends* lets smaller steps through: 70 calls would empty a graph of 100,000.
- *Looking back one tenth for the calls that lead up* has an ordinary call wait after a pause of nearly a tenth. With two, wrong dates can cost a graph two tenths of its window.

## What it does not stop

- A wrong date that is the only call so far. The right ones that follow are then `late`.
- A graph that is itself only a few calls: ten against one wrong date, or 300 against eleven that climb.
