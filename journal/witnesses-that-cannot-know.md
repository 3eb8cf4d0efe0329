# A witness that cannot know does not vote

**Partly superseded by [without-witnesses](without-witnesses.md).**

## The problem

Six open bugs had one form. A node lacked some knowledge, and went on as if the answer were the usual one. Two had been [argued to be impossible](fault-model.md), by two histories that leave the same bytes.
But such an argument also needs the cluster to *have to* go on in one of them, and a fault may cost time. So each now waits or refuses. The witnesses are to give way to a consensus log, so the smallest rule won each time. The options below were compared by argument, and only the chosen ones were built.

## Most witnesses have lost their disks

Once all had answered, empty witnesses went by the store, which is a second behind. The control log shows that they were enrolled, so each knows that it has forgotten.

| Option | Outcome |
|---|---|
| Wait for the store's anchor at every write | It puts the store back on the path of writes |
| An order through a gateway, as `skip` is | An order counts only once witnesses have anchored it, and none votes |
| An object in the store | It would outlast its occasion, and accept the next loss too |
| **`--accept-loss` at a start** | Chosen. It needs no new record. `up` passes it on only to each coordinator's first run |

An empty witness waits until those with disks, and the store if their number is even, must have had a part in every majority (`witness/forgetting.rs`). The same holds for each former list during a change of the list.
The first draft left changes of the list out, since taking a coordinator off it is an operator's word. But a new machine often has a new address, and that word says nothing of writes.
A single coordinator is exempt, because one lost machine must need no operator. The fault model says so.

The refusal is declared only after five seconds. Two disks that are replaced in quick turn look lost together until the first has synced, and `up` ends on a refusal.

## Old logs start without the store

A rebuild that reached neither the old logs nor the coordinators' own disks leaves its word only in the store. A starting witness now syncs nothing until a store with a trace of the cluster has said that there is no such word. It still reads and compares, so a loss is reported meanwhile.

- *Taking a running witness's word in the store's place* would spare a rolling restart. But that one may be the minority which the rebuild never stopped.
- *Passing any store until the first checkpoint,* as `rebuild` does, would leave a hole of a second. Until then the store must have some site's or cluster's mark.
- Coordinators that were started on the old logs by mistake used to set the new cluster's disks aside, which would now call for an operator. A test of rebuilds showed that. They keep such a disk until their logs are known not to be replaced.
- `up` marks the store in its own folder at each start. A rebuild of that folder seals the disks themselves, so nothing is gained by waiting there.

**The price:** if most coordinators restart while the store is out, nothing is acknowledged or shown until it is back. A store that is gone for good needs its adoption before writes go on, where it used to need it only for checkpoints.
A witness that runs on, out of reach of both the rebuild and the store, still cannot know. That takes copies of running coordinators' disks, or `--accept-loss`, whose help now asks that they be stopped.

## An import with one copy

With `imports_in_store_only`, a chunk was acknowledged on a search that [two exchanges of an S3 server can fool](bugs/a-search-mixes-two-stores.md). `import` now ends only once a checkpoint holds its rows, so a chunk that went elsewhere halts the cluster while the importer still runs.
Holding back each chunk's answer would deadlock, since a first import is computed only after its end. Holding back the answer to the end would miss an import that is run again and sends nothing. So it is a question of its own, `GET /v1/imports/saved`.
It costs such an import one checkpoint's time, and any other import one request.

## Replicas that differ

Each replica kept its last three bases, all of which could be from after the last agreement. The control log now also keeps the newest checkpoint that a meeting has vouched for, and the log after it. It is usually among the kept ones anyway.
It is given up when fewer than two replicas can be compared, or a long trial of a shadow would stop all trimming.

## Two reports that guessed

- **`retire`** went by a worker's last heartbeat, which may be from before its pin. A silent worker now counts as having readers until the pins' lease has run out. So retiring a dead worker takes until 30 s after it was last heard, and a heartbeat need no longer say which kind of readers it has.
- **A standby's first start after an upgrade** was taken for an unchanged one. Obeying it would let an old file undo a promotion, so it is now refused if its settings differ. It first waits for the coordinator that was active, since all may have been edited together, and a new release may have other defaults.

## Tests

The simulator has `forgetful-witnesses` and `unseen-rebuild`, each with a planted bug. Its operator accepts a loss only while most disks are really gone, so the storms still show that nothing less needs one.
`a_witness_without_its_disk_catches_up_only_if_every_majority_had_one_that_remembers` tries every set of lost disks among two to five witnesses.
