# Backups, restores and what can then be deleted

## The problem

A backup was a copy of the whole log, so an operator chose between keeping 0.4 TB of log a day and having no backup. A restore appended that log to a running cluster, which logs records of its own.
It reported success on a used cluster, left imports in the wrong store, and could be spoilt by reads alone.

## Keeping a checkpoint while it is copied

| Option | Verdict |
|---|---|
| Copy, and start again if an object has been collected | A busy cluster makes three bases faster than a slow link copies one, so it might never end |
| Suspend all collection during a backup | Least code, but backups or verifications that overlap would fill the store |
| A control record that holds the checkpoints kept at that moment | Chosen. The collector treats them as kept. The command renews the hold, and the coordinator ends one that it has not seen renewed for five minutes |

The hold decides nothing about correctness. Every object is checked, so a lapsed hold can only fail the backup. That is why the gateway goes on when the control log takes no record, as on a full disk.

A log's reported end may be stale, for instance from a deposed Kafka leader. So a backup appends one empty record, and everything that was acknowledged before lies below it.

## Where the log since goes

Positions must go on from the backup's, because reserved ids are made from them and clients hold them. Kafka cannot start a topic at a chosen offset, so any design has to shift the log.

- **Appending the records to the new log** needs them at exact positions. An append that times out may land twice, which spoils the topic for good, and each takes a round trip.
- **Waiting for a checkpoint that has everything** needs no log at all, but fails on a halted cluster, where a backup is most wanted.
- **Putting them in the store** was chosen. A wrapper joins them to the cluster's own log. A restore then writes only objects and two control records, all of which can be repeated.

The first of those records was added late. Without it, an interrupted restore left a blank control log, so a repeat would have drawn another id and left the first attempt's objects behind, and nodes might have started empty.

A restore for separate machines cannot ask other nodes whether its store is theirs, since none runs. So it waits until the workers have saved a checkpoint of their own. Its first version failed its own test: run again with the right
store, it took the halt that the mistaken attempt had left for a new one.

The manifest has none of the engine's types. A checkpoint's `Epoch` holds every setting and limit, so a new bound for tests would otherwise have made all backups unreadable.

## What a second reader found

**A nightly job always says `--overwrite`.** So the rule against overwriting unasked did not protect the backup that matters: after a cluster had been lost and started empty, the job replaced
it with an empty one, and exited 0. A second flag would have ended up in the job too. Now only a backup that the new one supersedes is replaced, which is an older one of the same cluster, or the one that it was restored from.

**A restored cluster's log looked like a whole history.** With its control log gone and an empty store, it started and served 1 edge of 59,772, and the refusal of its old store had suggested just that step.
A trimmed log and a lost import both halt, so this was the only silent case. Refusing every used update log under a blank control log would have removed the replay that saves an untrimmed cluster.
So a restore appends one record that changes nothing, and a coordinator with a blank control log looks at the first record.

## Collecting imports

A chunk's key was its digest, and it was stored before it was logged. Any collector then races the gateway, and losing the race loses acknowledged data.

- **Reading the log for the digests that it names** leaves a window between the reading and the deletion. It also means reading 17 GB for each hour that is kept, on the coordinator's one thread.
- **A list of condemned digests in the control log** closes that window, but a frozen coordinator's deletion could land after the same file has been imported again.
- **Generations** were chosen. The key has a generation, so a key that has been deleted is never needed again. A gateway acknowledges a chunk only if its generation is still open after the append. Once a generation is closed,
  the coordinator appends a record, and deletes the generation when the log has been trimmed past that.

A chunk that was never logged is known by the lack of a marker, which the gateway stores before it appends. That works on a log that is never trimmed.

What is left is a pause and never a loss. A gateway that is frozen between its check and its append, for longer than a generation and the log's wait together, logs a chunk that is gone. It does not acknowledge it, and the cluster halts until that position is skipped.
That also needs the importer to have died, since the leader never fetches a chunk whose rows it has seen.

A worker that had missed the end of its epoch went on asking for a chunk until that was collected, and then reported a lost import and recommended `skip`. The control log ignored it, but an operator might not have.
A worker now reads the control log before it complains of a missing part of the log.

The local log is trimmed in whole segments, so it can still hold a record whose chunk has been collected. A recovery during an outage of the store would have replayed it and halted. So the control log says how far chunks have been collected, and
the log counts as trimmed up to there.

## Trimming by default

Trimming leaves the store with the only copy, so it is the default only where the store is known to be as safe as the log: beside the local log, and on Amazon S3. Another S3 server may keep one copy, and its API does not say.

That default would have made every cluster refuse a replaced store, even one whose log was still whole. The refusal now begins when the log is first trimmed, and the coordinator looks for the newest checkpoint before it trims.

`verify` could have started from the newest checkpoint, which is quickest. It starts from the oldest, which trusts the least, and the log since that is still bounded by the size of a few bases.

One run on a busy machine, with `trim_after = "1s"`, sent 100,000 updates a second for 100 s to a graph of 200,000 edges. The log and the store together took 53, 32, 39, 51, 59 and 38 MiB at intervals of 15 s, which is the
local log's segments coming and going. After those ten million updates a backup took 0.4 s and 2 MiB, and `verify` 1.4 s. Nothing has been measured on a large graph.
