# The window ends where an operator says

This supersedes [leaps](leaps.md). [The manual](../docs/concepts/time.md#where-the-window-ends) states the rule.

## The problem

Stream time is the greatest date of any call, so one call's date decided what happened to all the others, and statistics guessed whether to believe it.
After three rounds of mending, those rules took about 3,800 lines in eight crates, and these cases were still open:

| Case | What happened |
|---|---|
| One call is dated two days after a week of history | 4,280 of 20,000 edges went, with exit code 0. The first call after a weekend gives the same bytes |
| One trial call, and then last month's history | 900 calls were acknowledged and counted for nothing |
| A new cluster on one machine has a wrong clock | Once that was mended, punctual calls were acknowledged and counted for nothing |
| Two leaps are held | A rebuild kept the way back from only the first |

No rule on the log alone can end the first, since the right stream and the wrong one are equal. The missing fact is which week the user means, and only the user has it.

## The options

| Option | Why not |
|---|---|
| Sharper statistics | Each earlier one had a way through, for the reason above |
| The window ends at the time of the append | A feed that lags would empty `recent`, history could not be loaded, and the graph would depend on a clock |
| Keep every call, and choose the window at each read | An edge has eight counters and no list of calls |
| **One logged `until`, and refuse what lies outside** | Chosen. A call that is taken counts at `until`, and none that is taken is later, so none ends another |

[The earlier entry](leaps.md#refuse-or-acknowledge-and-wait) had rejected refusals, since every change from history to live calls would need an operator. That is so, and it is one command, which the refusal prints.
It also feared that a gateway would judge by an old superstep. It no longer judges by one: `until` is in the control log, and stream time matters only after wrong clocks.

## Where `until` is logged

The first plan put it in the update log, with a new kind of `Sender`, and had the sequencer apply it. That turned out to be needless. A refusal happens before a call is logged, so the log's meaning need not know of it.
`until` is therefore a control record, a write carries no `Dating` at all, and the sequencer treats it as it treated those of release 0.1.0. No update record and no checkpoint has changed its layout, and a new cluster never makes a `LeapGuard`.

A gateway's view of the control log may be old. That is harmless while `until` only rises:

- It may refuse a call that is now allowed. So before refusing, it reads to the control log's end, together with any reads that are waiting for the same.
- It may take a call that has just become old. That call would have ended at the new `until` anyway.

## The one race

An empty cluster may be given any date, so `until` can go back. A frozen gateway could hold a call of today, judged before the move, and log it after March had been imported.
Asking the leader whether the cluster has calls does not close that. So before a cluster's first call, its gateway logs `has_calls` under the same revision as a move, and reads it back. Of the two, only the earlier counts.
It costs one append in a cluster's life. The scenario `moved-window` plays the race, and catches the planted bug that leaves this out.

## Smaller choices

- **Old is judged for each caller.** A call lasts up to a step longer than the window. Refusing all that are a window old would be simpler to state, but an import would then differ from the window's definition.
- **A retry is never refused.** If a refused batch has only ids that have been seen, it is acknowledged. Otherwise a writer that lost its answer just before an `advance` would give up calls that count.
- **An importer's rows age while it sends them.** It leaves out the old ones, and passes `take_old_calls` with each request. At first that was `trust_times`, which [let history in unnoticed](until-on-trial.md). `bench` and the checker pass it too, so they work on any cluster.
- **A date in the future is refused once there are calls.** One mistyped year would refuse every punctual call for good.
- **`take_old_calls` has a control record of its own.** In `Settings` it would have changed the layout of five kinds of record, and the checksum of every coordinator's last start.
- **A backup has the window's end, unless it stops early.** Whoever goes back to a position may be undoing the very `advance`.
- **Clocks in doubt give clients wide bounds, and not none.** With none, one wrong clock of two would have stopped every feed, which the gateways' own rule does not.
- **Clocks that outvote a lone machine** used to make calls wait. Now they judge dated calls, but date none, until a sender has borne them out.

## Earlier releases' clusters

Their logs must replay to the same graph, so the part of the old rule that decides which calls count is frozen, in the leader and in the reference. What only noted leaps is deleted.
Nothing new waits. A call that was left waiting counts once stream time reaches it, or once `advance` passes it, which logs the operator's record of old.

Such a cluster has no `until`. A gateway infers one from the first superstep that has the whole log: `now` if it had been live, and otherwise its stream time.
A held leap used to end by itself, or with `confirm-time`. But `advance` is now routine, so it must not free a graph unasked, and `--forget-leaps` does that.
The copier stays, since without it a held leap would stop all trimming. A rebuild backs up the graphs from before both leaps.

## A starting gateway's marks

Without a window no write waited for the clocks, so a gateway's first marks took its own, for good. Now it goes by the agreed time, or else by the other nodes' clock that most share, and its own only breaks ties.
A mark waits until one has been read, which takes at most a second. Lines of the audit file wait too, for the gateway's first two seconds. After that they take its own clock if no other can be read, since they must be written whatever is down.

## A replay that was given no end

With `take_old_calls` and `until` at `now`, one live call used to end a replay, with a plain 200.

| Option | Why not |
|---|---|
| Demand `--until` | A script that only replays, and is right today, would no longer start |
| Set `until` to a window ago at the first old call | A feed with a month's backlog would reach that, and make dead letters of the rest |
| Refuse any live call that is over a window after stream time | A live cluster that has been idle looks the same |
| **Note that the first calls were history, and then refuse such a call** | Chosen. The note rides on the record that says `has_calls`, and goes when the replay has caught up, or with `advance now` |

A declared import is not judged so, since its batches come in any order.

## What remains

- A wrong date inside the window moves stream time early, but ends nothing that counts at `until`.
- If every clock of a new cluster is wrong, a call without a time gets the wrong date, and the window cannot come back from it. Later calls are refused, and none is lost.
