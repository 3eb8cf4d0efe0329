# The finer rules of wrong logs, wrong stores and halts

## A node with the wrong logs

An old copy of the logs takes records as readily as the original. So a starting gateway logs a greeting, and takes no write, and no read without `min_superstep`, until the [witnesses](#logs-that-went-back) have read it in
their control log. A worker that is to lead first looks for its epoch's claim. Correct `log`, and restart the node.

| The node | Meanwhile |
|---|---|
| A gateway | It answers 503 to writes and to reads that bring no `min_superstep`, with "this gateway's logs are not the cluster's", and is `cut_off`. If the cluster moves without it, no witness confirms its writes, so they get 503 too. It still answers reads that bring a floor |
| A worker | It does no harm until it is to lead. It then gives up that epoch, and is left out as `quarantined` or `no_logs` |
| A coordinator | It neither votes nor decides, and says why |

A gateway that starts while most coordinators are away refuses both until they answer.

## A node with the wrong store

A share that failed to mount, a wrong bucket and a stale copy all accept writes. So a part of a checkpoint or of an import counts as saved only
once other nodes have found it in their own stores, and an object counts as lost only if they cannot find it either. A node whose store
differs logs "this node's store is not the cluster's", and names an object that shows it. Mend the mount or the setting; it comes back by itself.

| The node | Meanwhile |
|---|---|
| A worker | A new epoch goes on without it, and the status says `foreign_store` |
| A gateway | It answers 503 to bulk imports and to new files' [indexes](writes.md#the-index), with that reason, and serves everything else |
| A coordinator | It neither trims the log nor deletes checkpoints, and the other takes over |

The nodes that are asked are up to four workers of each replica and the active coordinator. Each machine has one vote, however many of them it runs, so give
coordinators the same `machine` as the workers beside them (the default for both is the host name). If the machines are evenly split, or most of them use a stale copy,
nobody can tell which store is right. Supersteps then go on, but checkpoints and imports fail with "too few other nodes agree on what it holds".
While none of those workers answers, a gateway takes the coordinator's word for an import only if they all run on the coordinator's machine, as under `up`,
and its store has the newest checkpoint.

If every node finds the same store, and it has none of the cluster's checkpoints, that is taken for a share that is not mounted. Supersteps go on,
but no checkpoint or bulk import counts as saved, and nothing is trimmed, until the old store is back. The cluster leaves the empty object `clusters/ID` in its
store, by which it still knows it if only the checkpoints are lost and the log is whole.

If the old store is gone for good, put an empty object named `clusters/ID.adopted` in the new one; the refusal gives the exact name. Then restart one worker,
keeping the workers' folders. They recover from their own copies of the newest checkpoint, and save it anew.

Nothing shows that every node at once has been given a copy of the store, or an empty one before the first checkpoint. Only a cluster whose log is trimmed
notices a copy, and only one too old to have any kept checkpoint or an `.adopted` object. While the log is whole, going back from a copy to the original loses nothing, since bulk imports are in the log too. If it has been trimmed meanwhile, copy everything across first.

## When the cluster halts

It halts when another epoch could only fail again, or give a wrong answer. Every process stays up, `tidewater up` included. Writes
and `/readyz` are refused with the reason, and reads come from the last superstep, if the workers still have one. Behind a load
balancer, use a gateway's own address.

An object that seems to be missing or damaged is asked for five times, at each endpoint in turn, before anything is concluded. The workers go on looking for it
while the cluster is halted, at least every 16 s, and the cluster tries again by itself once it can be read. A leader that has halted on an update log that has changed, or lacks a position, watches that in the same way. The cluster also tries again when a worker of the halted
epoch restarts or falls silent, when the workers that saved the newest checkpoint are all back, and when another replica has recovered since. A disputed replica or a shadow
tries again only when one of its workers is restarted, or all are replaced.

| The reason says | What to do |
|---|---|
| Position P cannot be read, and is not a Tidewater record | Something else wrote to the topic. Stop it, and run `tidewater skip P`, which also covers every other such record that is in the topic by then. Nothing is lost |
| Position P needs an import that is missing or damaged, and the log has no whole copy of it | Put the object back. Failing that, run `tidewater skip P --accept-loss`, and import the file again: the skipped rows' ids were never used |
| Position P is damaged or malformed | Run `tidewater skip P --accept-loss`, and have the writers send again what they sent around then |
| Position P has another format version | Run the build that wrote it |
| The update log has lost the write that was acknowledged at position P | Put the newer log back, if nothing has been served in its place. Otherwise restore a backup, or run `tidewater skip P --accept-loss` and have the writers send again what they sent around then. That empties no position, and is not listed as a skip. Restart a worker that is then `foreign_disk` with an empty `dir` |
| The update log is not what it was, in another way | Put the log back, and restart a worker if the halt has not ended within a minute. Or restore a backup into a new cluster |
| No checkpoint can be read | Put the store back, or the local log's older files if it is those that have gone. Failing that, restore a backup into a new cluster |
| The results of a replica differ from another's | See [when replicas differ](workers.md#when-replicas-differ) |
| A program cannot be run | A worker's binary lacks it, or refuses its parameters. Give every worker the same binary, or take it out of `programs` |

Take a backup first. It needs no worker, goes to the end of the log, and names each position that it leaves out. It leaves out a stray record
by itself, and anything that may have been acknowledged only with `--accept-loss`. If the log itself cannot be read beyond some position,
`--up-to` saves what is before it.

A skip needs an admin's token, and is kept in the control log for ever. Only the position on which the cluster has halted can be skipped.
A checkpoint that holds it has failed to load, and `--accept-loss` gives that up too. From then on it counts as empty in every recovery, export of the log and backup, even if a lost object
comes back. `tidewater status` lists it, and `tidewater verify` names it and no longer says "exact". If supersteps had
shown an import before it was lost, later ones lack its rows, and `verify --cutoff` no longer reproduces the earlier ones.
What a skip loses can be sent again under its old ids, unless they have been closed since. A feed does not read them again, and the
next reservation closes its ids, so send such updates under new ones.

A stray record in the control log is passed over with a warning. One that another version of Tidewater wrote stops each node that reads it.

## Full disks

These were tried on one machine, with the store in a folder. Once there is room again the cluster goes on by itself, with nothing lost.

- **The log's.** Even an idle gateway says `degraded`. Writes get a 503 that says so, whether the disk refuses a write or a sync. Supersteps stop too, since each is declared in the log. Scores and rings are
  still served from the last one (on Kafka, only to reads that [bring a floor](../../docs/reference/api.md#reading)), while exports and investigations wait up to two minutes for a new one and then fail.
- **The store's.** Writes and reads go on, and `tidewater status` says that checkpoints are refused. Old ones are deleted only once a newer one is whole, so
  a full store does not empty itself: make it larger, and never delete from it by hand. A store in a folder counts as full
  while a twentieth of its disk, or 256 MiB, is still free.
- **A worker's.** It caches no checkpoints in the last tenth of its disk, or the last 2 GiB, and recovers from the store instead.
- **The one that a node prints to.** Its lines are lost, and it goes on.
- **A gateway's audit log's.** It refuses flags, exports, investigations and administration with a 503, and serves calls and single scores.

## A cluster's identity

A cluster draws a random id when it first starts, and a restore draws a new one. It is `cluster` in the status, and the header `Tidewater-Cluster` of every answer.

**Clients.** A request that names another cluster in that header is refused with 409. The Rust and Python clients and the console name the first cluster that answered them.
So after a restore they fail with a clear error, and neither wait for a superstep that is far away nor write on as if nothing had been lost. Make a new client, or reload the page.

**Supersteps.** Their numbers do not go back for a client that names no cluster either. A restored cluster's begin 2^40 above the backup's, or at the present time in microseconds if that is more, so they have 16 digits.
Positions do go on from the backup's last, so after a restore that lost updates a later superstep has a lower cutoff. Only the cluster's id tells a client of that.

**The store.** Keys have the id in them: `checkpoints/ID-…`, `anchors/ID-…`, `log/ID/…`, `indexes/ID/…` and `clusters/ID`. Only an empty object under `sites/` may be older than the id. A cluster never loads, counts or deletes another's objects, in the store or in a worker's folder.
So when a cluster is gone for good, delete those yourself.

**Mistakes that stop a start.** A coordinator refuses to start, and says why, if:

| It finds | What to do |
|---|---|
| A blank control log, and checkpoints in the store | If `log` is wrong, correct it. If the control log is lost, restore a backup onto new topics. If the checkpoints are another cluster's, use another store or prefix |
| A blank control log, and the update log of a restored cluster | That log lacks what the backup held. Restore a backup onto new topics |
| A superstep or an epoch that its control log lacks, in the store or on a worker's disk | The logs [went back](#logs-that-went-back). Put the newer ones back, or restore a backup |
| Topics or a log folder that a cluster with another `name`, or another bucket or prefix on S3, has used | Give it logs of its own. Gateways check this too. So to move a store, restore a backup onto new topics. |
| Logs of a cluster with the same `name`, while this node has neither its store nor any of its `coordinators` | Give it logs of its own. Gateways check this too. If the cluster has lost its store and its coordinators' addresses at once, put the empty object that the message names in the new store |

A store is known by what the cluster has put in it, so it may be mounted anywhere. A node with no `coordinators` setting is also let in if its `store` is written as the coordinators' is.
`up` on an outside Kafka does not go by ports, since clusters take turns at those. It needs the cluster's store, or else the same machine and, if it is given a `name`, the same place for its store.
Give every cluster its own name all the same: one that is given another's name, its logs, and either its coordinators or a copy of its store, is that cluster as far as anything can tell.

If only the control log is lost, and the cluster has never been trimmed or restored, you can also give it an empty store. It then replays the update log, under a new identity.

## Logs that went back

Coordinators are *witnesses* of both logs. Each syncs the records that it reads to its `dir`, with their position and running checksum: its *anchor*.
Nothing is acknowledged or shown until a majority of the witnesses has anchored it. So a log that loses any of that gets no majority again.

| `coordinators` lists | A write needs | So writes and supersteps pause while |
|---|---|---|
| Three, which is advised | Any two | Two are down |
| Two | Both, or one and the store | Both are down, or one is and the store too |
| One | That one | It is down |

If a coordinator's own settings list none, its workers' list counts. Every node must reach the addresses as they are listed.
The active coordinator also puts its anchor in the store once a second, and compares the logs with the store's before it trims or deletes anything.

**A starting coordinator** first asks the others and the store for their anchors. One that has lost its disk needs a majority without itself, and if most disks are lost, the store too.
So start a lost coordinator again, even on an empty machine, before another is lost. To add or move coordinators, change `coordinators` and restart the coordinators and the workers.
After a change they vote only once a majority of the former list has answered, or all of it that are still listed. To take one off the list is your word that it need not be waited for.
So keep the old ones running until writes are taken again: without them the new ones go by the store, which is a second behind.

| The status and the coordinators say | Remedy |
|---|---|
| The update log is not what it was | Put the newer log back, which ends the halt, or run `tidewater rebuild`. Otherwise restore a backup, or run the `tidewater skip P --accept-loss` that the halt names. Records around P may be lost too |
| The control log lacks what was anchored | Put the newer logs back and restart every node, run `tidewater rebuild`, or restore a backup. If only one coordinator says so, correct its `log`, or empty its `dir` if that is from a copy of the cluster |

If the logs go back together with every witness within reach, [nothing can tell](../../docs/fault-model.md#nothing-survives): that is also how one returns to a cold copy. A witness that returns before the log is trimmed still halts the cluster.
Superstep numbers rise even then, because an epoch that starts alone numbers them from the present in microseconds, by the median of its workers' clocks. They stay below 2^53.
A writer can tell too, [by the header of its acknowledgement](../../docs/reference/api.md#checking-that-a-write-is-still-there).

## Trimming

With `trim_after = "2d"` under `[engine]`, updates leave the log two days after every kept checkpoint has come to hold them. The store then has the only copy of them, so the default
depends on whether that is known to be as safe as the log. `up` and each coordinator say at start-up which case they are in.

| The log | The store | Default |
|---|---|---|
| Local, which is one copy anyway | Any | `1h` |
| Kafka | Amazon S3, at one of S3's own host names | `1h` |
| Kafka | A folder, a bucket in one zone (`--x-s3`), or any other server, even under `amazonaws.com` | `never`. Set `trim_after` if it keeps three synced copies |

Nothing is trimmed unless the store lists a whole checkpoint just then. But a copy of the store cannot be told from the original, so never go back to the original after running on a copy.
The cluster would halt at its next recovery from the store, until the copy is back.

The wait is kept in the control log, so it outlives restarts, and no clock that is wrong or set can shorten it. It counts only while a coordinator runs, and may be a sixteenth longer than you asked.

A bulk import's chunks are deleted some time after the log has been trimmed past them. A chunk that was stored and never logged is deleted after about four hours, whether or not the log is trimmed.
A chunk must be logged within an hour of being stored. With a shorter `trim_after` both times shrink in proportion, down to ten seconds for the hour.

A restored cluster's log begins at the backup's checkpoint, so it counts as trimmed from the start, whatever `trim_after` says. Unless its store keeps three
synced copies, keep the backup that it came from until there is a newer one.

### What `verify` then takes on trust

While the log is whole, `tidewater verify` builds the graph from the log alone. Once it is trimmed, `verify` starts from the oldest kept checkpoint, and says so. It takes on trust that this checkpoint has
the right calls, marks, stream time and ids seen. It still applies all of the log since by itself, and recomputes every result from the edges. So an update that the cluster applied wrongly before
that checkpoint can no longer be found, but a wrong score can. Its time follows the size of the graph, since the log after the oldest checkpoint is bounded by a few times that.
