# Undoing an import

## The problem

Someone who used the system as a fraud team would imported one wrong file. Alerts went from 1,106 to 5,878, and only a restore helped, which lost a later flag. A corrected file was refused under every option.

An undo cannot subtract. Weights saturate, an edge's time is a maximum, an activity keeps only its top entries, and a wrong date may have ended other calls. So it has to replay from before the file.

## What it means

The undo is a record of the update log. From its position on, the graph is what the log would give without the inserts of the file's source, from the record that made the file known up to the undo. So results stay a function of the cutoff.

Only the graph and stream time look back. Ids, spans and owners are still folded forwards, so every writer's answer stays true, and gateways need no replay.

| Option | Why, or why not |
|---|---|
| The file never existed, for spans too | A batch that had got 409 for meeting its span would then apply, though its writer was told that it had no effect |
| Calls that a stream skipped for the file come back | The file that replaces it would then double them. Such an undo is refused unless the loss is accepted, and the log's own rule decides that, so no race defeats it |
| Forget the source's ids, so that the file can come again | A row that is still on its way would count. The ids are closed instead, and the next import has the ids above them, as after a revoked claim |
| Forget the file altogether | An importer that had compared its rows with that file would not notice. A stub stays, whose change makes it compare again |

## How it is carried out

The record is conditional, like a claim of rows: it is void if any file has changed since its gateway looked. A control record then names it, which ends every epoch and marks the checkpoints between the file and the undo as outdated. The next epoch is an ordinary recovery, from an older checkpoint, whose leader withholds the rows.

The control record is only a cache of what the update log says. A leader that meets an undo which it was not told of logs it, and ends its epoch. So a gateway may die between the two records, and a restore or a rebuild needs no code for undos.

| Option | Why, or why not |
|---|---|
| Decide in the control log, replay, and log the undo once the replay has succeeded | It can be abandoned by itself. But imports and skipped calls go on during the replay, and each could make the decision wrong. It also took three states, and a leader that appends |
| One replica at a time, as first planned | Replicas share their cutoffs, and the first to finish would have to wait at the undo for the other. Both replay at once, and readers have the old results meanwhile. So an undo pauses fresh results even with two replicas |
| Drop outdated checkpoints at once | A damaged old object would then lose the whole graph. They stay, and nothing is trimmed, until the replica has two new bases. A replay that fails halts on the undo's position, so that the existing `skip` gives up the undo and nothing else |

## What is kept

A gateway logs a *point* before each new file: the newest checkpoint, or among replicas the newest that they agreed on. There are at most twelve, and one that goes leaves its files to the point before it.

Holding the log's trim was the simplest way to keep the records, and lost: the coordinators' disks are sized for an hour. The copier that kept the way back from a time jump puts them in the store instead. It names each object for its bytes, since no listing tells a size.

A point is given up in three steps. It is closed, a record that counts as a change of files is logged as a fence, and a superstep passes that. A lease was simpler, but a frozen gateway could then have logged an undo that nothing can carry out.

## How long it takes

`simulate` made a graph and a wrong file of a twentieth of its size. `imports undo` came five seconds after that file, and reports the time until results lack it. This was the dev build with two workers, on eight cores that other builds may have shared. Nothing else was written, so there was little to replay.

| Subscribers | Rows undone | Each undo |
|---|---|---|
| 100,000 | 38,279 | 0.7, 0.8 and 0.6 s |
| 4 million | 1,509,019 | 29.5 and 11.0 s |

At the smaller size the edges were then as before the file, and `verify` agreed. Neither was checked at the larger size, and we did not find out why its first undo was slower. A long replay, and the cost of copying the log under a heavy stream, have not been measured.

## What failed

- Points first expired by the wall clock. The simulator left a coordinator's clock a year behind, and they never went. Their time is now counted as the log's is.
- A backup that was taken while the workers were frozen failed on a collected chunk. Without workers, a missing object looks like an outage, so the copy is now tried in either case.
- The first rule for merging points chose the one whose neighbours were nearest in time. A merge moves a point's time, so the oldest took every later one and never went. The rule now looks at the time that a point was made with.
- An importer whose file was undone meanwhile took it for a new one, and sent it again. It now stops.
- The first rule for alerts closed every one that had opened under the file and no longer matched. That would have withdrawn true alerts whose numbers had merely dipped. Only those that matched until the undo are closed.

## Limits

- In a replay with `take_old_calls`, a wrong file can move stream time far ahead. Files that are imported meanwhile are not compared with each other in the times that it has ended, and the indexes of earlier files are collected. After the undo, an overlap with one of those asks for `--reindex`.
- A move of stream time that a full cluster logged while it had the file stays.
- Between the first superstep after an undo and its first checkpoint, the point is the only way to recover, and the undo can no longer be skipped.
