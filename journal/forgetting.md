# Forgetting a number

## The problem

A fraud team tried to recycle a number. After they had expired each of its edges, the new owner's first call scored 686, for the old owner's handset. Nothing could drop an activity, and a late record of the old owner would have come back in.

## An update, or a record of its own

| Option | Verdict |
|---|---|
| The client reads the number's edges, and expires each | Races with new calls, and leaves the activity |
| A new kind of record | It would have no id. A retry could then drop the new owner's calls or flag |
| **An update that counts as a mark** | It gets ids, the audit file's outcomes, admission when memory is full, and every format of a batch. On its way to the owner it is an unflag |

## Ending the calls

An update reaches two owners, and a forget concerns all of a number's neighbours. Only a caller knows when its calls were made. So the wave names the forgets to every worker, each finds its own callers among the number's ties, and they end those calls as the window would, by the same messages and in the same bounded parts.
That is one more exchange, and the record ends its wave. A cluster that never forgets has two empty fields in each wave and one test in the leader for each call.

The calls go at the end of the record, so a gateway refuses a batch that also inserts or expires. Splitting a wave within a record would have kept their order, but the sequencer takes a record whole.

## The time

A window keeps calls by ticks, so `--before` cannot be exact for the calls that are there already.

| Option | Verdict |
|---|---|
| Keep the tick that contains the time | The old owner's last day would count against the new one |
| Drop it, and ignore late calls in that tick too | The order of the log would not matter, but a number would be invisible for up to a day |
| **Drop it, and ignore late calls only if they are dated before the time** | The new owner can lose up to a day of calls |

The leader's sequencer has the times, so they are in every checkpoint and backup. A wave with chunks carries them once. We bounded them at 100,000 numbers for that reason, and the earliest times give way, since late calls are least likely there.
A time in the future is refused, or any writer could hide a number's live calls.

The reference keeps activities without caps until they are read. A forget drops by a call's start, and the cap on recent calls by its end, so there the reference must apply the caps first.

## What it costs

These are the whole command, until results show it, with four workers on one busy machine, an idle cluster without a window, and a build that is not fully optimised. `verify` found both graphs exact afterwards. Four million subscribers were not tried.

| Subscribers | One number, three times | 10,000 numbers, once |
|---|--:|--:|
| 100,000 | 46 to 57 ms | 0.41 s |
| 1,000,000 | 35 to 40 ms | 0.43 s |

## What is not built

`--erase` was to rewrite snapshots and cases too, and to say when the log and the checkpoints would have lost the number. A case names numbers in its members' reasons, other callers' activities name them too, and an import's undo keeps old checkpoints.
A command of that name which missed any of these would mislead, so there is none. The manual lists what stays.

An acknowledgement does not count the late calls that were ignored, since gateways do not have the times.
