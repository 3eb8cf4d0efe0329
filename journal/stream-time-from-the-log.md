# Stream time comes from the log

This changes parts of [forgetting](forgetting.md).

## The problem

A gateway took stream time from its last superstep, or from the latest call that it had logged itself. Scripts showed three faults with that one cause: a forget after an import was dated in 1970, a forget kept an undone file's date, and punctual calls were too late for rules after an undo. Gateways also did not know the forgotten numbers, so they could not count their calls.

## The rule

Whatever depends on stream time is worked out from the log, at the record's own position, and again in a replay. `Sources` has a `Timeline`, which the leader and every gateway feed from the same records.

| Option | Verdict |
|---|---|
| The gateway waits for a superstep before it dates a forget | Writes would need the workers, and the date would still outlast an undo |
| The leader dates it, and gateways copy the leader's state again after an undo | Counts would be wrong, or writes would wait, for the length of the replay |
| **The leader dates it. Gateways keep each file's latest call at each forget, and date again** | Chosen. A property test holds any history with undone files against that history without them |

The leader never uses the second dating, since its replay leaves the file out. So a mistake there can spoil a count, but no graph.

## A file that is replaced

At first a replaced file dated no forget, like one that is undone. A tester then mended one row of a file, and all calls of a number that had been forgotten since came back, because the new rows are logged after the forget.
To keep the old file's date would drop a new owner's calls if that date was the mistake. To take the new file's could raise the date, and drop calls that had been acknowledged. So the earlier of the two counts.

## A forget with a time

A step of the window holds calls of both owners as one count, and nothing can part them afterwards.

| Option | Verdict |
|---|---|
| Drop the step, as before | Loses up to a day of the new owner's calls |
| Refuse whenever the cluster has any later call | Exact and simple, but refuses nearly every use in a live cluster |
| Make the record void if a later call has come first | Whether it is void would depend on files that a replay leaves out |
| **The gateway asks the workers whether that step has calls, and refuses if so. The record never drops a step that may have a later call** | Chosen |

The look and the record are two steps. If the cluster's first later call comes between them, the gateway looks again and answers 500. That was 409 until a tester pointed out that no 4xx may apply anything. The status is all that changed: the step's earlier calls still stay. An old owner's late call that lands between them, in that very step, stays and is not reported. To close that, the log would need a record that watches the number before the look.

The look sees only the present graph. A tester let a misdated file end the step, sent the forget and undid the file, and the old owner's calls were back. So a time is also refused if its step had anybody's calls, and has left the window but not by the [settled time](replacing-a-file.md). That refuses some forgets in a replay of files that would have done no harm, for as long as those can be undone. `forgetting::a_forget_with_a_time_is_refused_while_an_undo_could_bring_back_calls_that_it_cannot_place` shows it.

## Room for forgotten numbers

They were capped at 100,000, silently. Now a gateway refuses a forget beyond a tenth of the leader's memory limit. Two gateways can pass that by the batches that they have in flight, and nothing is let go then either.
A gateway lets numbers expire only by streams' time, since an undo could bring back what a file's dates have ended. One that takes its copy between such a file and its undo lacks those numbers, and leaves their calls out of its count.

## The callers of a forgotten number

A vertex was an end of an edge or a flagged number, so a SIM that had rung only a premium number left every rule when that number was forgotten.

| Option | Verdict |
|---|---|
| Every activity makes a vertex | One line, but it changes what `expire` has always done, and the results of stored logs |
| A bit that lasts until the activity is empty | Whether it was ever empty depends on where supersteps end |
| **The activity counts, for each of its buckets, the calls that forgets have taken, and makes a vertex while it has such a bucket** | Chosen. It takes a few bytes, only for such callers. Queries need the same counts to tell which calls came without fields |

## Earlier releases' records

A batch with today's forgets has a variant of its own. One without it keeps its date, drops the whole step, lets numbers go beyond 100,000 and keeps no caller, so stored logs replay as they did.
