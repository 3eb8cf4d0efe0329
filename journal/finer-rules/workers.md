# The finer rules of memory, replicas and sick workers

## Memory

With `memory_limit` set, a worker stays within 1.25 times it.

| Share of the limit | What happens |
|---|---|
| 75% | Pins that hold memory give way. |
| 80% | Memory is *full*. Inserts get 429, each refusal moves the window on, and reads, expiries and flags go on. A graph with under about two edges for each subscriber is full earlier, because its recovery needs more room. |
| 84%, 90% | No insert is taken that could bring a worker to the first, counting all that waits in the log. Flags, sources and gaps may go to the second. |
| 100% | No compaction is begun that would pass it. |
| 115% | The worker gives up its epoch before a step that would pass it, and has published nothing of that superstep. |

The last happens when a replica has lost workers, when the limit has been lowered, or when nearly all calls fall on one worker. The replica's `health` then says that the
worker is *out of memory*, and reads come from another replica or from the last completed superstep. A new epoch is tried at once, and then every minute. It goes
on as soon as the replica has more workers, or they are restarted with a higher limit. Nothing is lost meanwhile.

Of the replicas that are in step, the one with most room decides what is taken. A fuller one refuses no writer: it stops and falls out of step.
If none is in step, the fullest decides, by the room that it last reported, so an ordinary recovery refuses no writer. But if one of them has run out of memory,
inserts and flags get 429. So they do, after the first 10,000, at a gateway that has heard of no superstep since it started.

A graph with no edges is never full, whatever the workers still hold, since nothing could expire to make room. Flags, sources and gaps may then take a fiftieth of the limit in any case.

One worker can number 134 million vertices and mirrors, and a hub's owner needs one for each contact. With a `memory_limit` or without, memory counts as full from three
quarters of that, and no insert is taken that could bring a worker to 85% of it. A replica that has lost so many workers that the rest would run out waits for more.

Calls that meet at one subscriber are charged to one worker, since no number of workers divides a hub. Once sources and their gaps take a fifth of the leader's limit,
a write without inserts gets 429 if it would add to a token that has 1,000 sources or 20,000 gaps. Closing the gaps ends that.

A first import is charged for the graph that it makes, whose subscribers, pairs of neighbours and largest hub the gateways count, so one that the [sizing](#sizing) allows for is taken whole and arrives placed.
No gateway can know how well that graph will divide. With a limit under 2 GiB it allows for the worst, which is hash placement. **With 2 GiB or more it counts on a call graph,** and charges about 55 bytes an edge.
A graph without communities that nearly fills such workers is then acknowledged and does not fit: they stop within their limits and say so, and show none of it until there are more of them. Any later import is charged the worst for each row.

The estimates of what each update may take are in [memory.rs](../../crates/state/protocol/src/memory.rs). They were measured with `fraud` and with `suspicion`, each alone.
A program that keeps much more for each vertex can pass the bound within one step.

On Linux, workers of one user in one network namespace pass messages through shared memory: at most 64 KiB for each connection, none of it in `/dev/shm`, and freed with the processes. To shape or capture
that traffic on loopback, set `shared_memory = false` under `[worker]`, and with 17 to 32 workers on one host, `route = "grid"` too.

On Linux 6.1 or later, a worker turns the memory that it has filled into huge pages, which saves a tenth to a fifth of its CPU and adds under 1% to its size. It stops at 75% of its limit,
and does not begin if `/sys/kernel/mm/transparent_hugepage/enabled` says `never`.

## Sizing

From the runs in [benchmarks.md](../runs/benchmarks.md) and [journal/layout.md](../layout.md), with `fraud` alone, phone numbers for ids, and a week's window in which half of the
edges have calls on several days. `benchmarks/machine/memory.py` measures the memory again.

| | Measured | Allow |
|---|---|---|
| Workers' memory, for each replica | 42 to 51 bytes an edge on 2 to 4 workers, and 55 on 56. A first import peaks at 1.05 to 1.13 times that, a base under the stream at 1.15, and a recovery at 1.2 to 1.3 | 80 bytes an edge, and 100 MiB a worker |
| `memory_limit`, summed over a replica | Inserts are refused once the fullest worker has 80% of it. At the full size that one took a sixth more than the mean, and for moments half as much again as the mean. A worker compacts only if it has about 35 bytes an edge left | 100 bytes an edge, which is 5 GiB for each of 56 workers |
| Computing | 6 workers carried 200,000 updates a second at 10M subscribers. At 400M, 56 kept 18 cores busy | A core for each 10,000 a second, and at least one a worker |
| Recovery | For 7M subscribers a worker, 63 s on 2 workers, and 136 s on 56 across machines. For 1M, 23 to 36 s under the full stream | 20 s for each million subscribers on a worker, and 15 more. More and smaller workers, if that matters |
| A first import | 865 and 990 s for 7M subscribers a worker, and 112 s for 1M, on links of about 1.5 Gbit/s for eight workers | 140 s for each million subscribers on a worker |
| The store | At the full size, in bytes an edge: 12 for the chunks of the import, and 5 for each base. Each replica keeps up to four bases, and the deltas since | 60 bytes an edge for two replicas, before the store's own copies and what it has yet to reclaim |
| The network | 0.4 kB an update once placed, and 0.8 kB by hash | Gigabit links, since bases and recoveries come in bursts |

Three billion edges [took 170 GB for each replica](../runs/benchmarks.md#two-replicas-of-the-full-size), on seven machines of 32 GiB. Those have 79 bytes for each edge, and nothing over for the loss of a machine, so keep a spare.
Memory, not computing, sets the number of machines. Give Kafka and the store disks of their own.

**Limits and machines.** Workers compact in four turns, so four or more on a machine never all reach their limits at once, and the limits may add up to more than the machine has. The price is that the limit then
no longer protects the machine from a hostile graph or from the loss of many workers. Where memory allows, keep 1.25 times the sum of the limits within it.

**What takes more.** Hash placement, which is how any import but the first starts, has several times the mirrors. An edge with over 30 calls in the window is kept a second time, and ids that are not phone numbers take up to eight bytes for five.
A replica that has lost workers holds the same graph on the rest, so leave room for one machine's share, or keep a [spare](#changing-the-workers).

**Few large workers, or many small ones?**

| | Large: 7 to 10M subscribers, a core or two each | Small: under 1M |
|---|---|---|
| Memory | Least: 1.9 mirrors for each subscriber on 56 workers | Up to two fifths more: more mirrors, and each process's own buffers |
| Computing and traffic | Least, since batches are larger and fewer edges are cut | Several times as much |
| A recovery | Two minutes or more. Without another replica, gateways refuse writes after the first 30 s of it | About half a minute, if each has a core |
| Choose them | With two replicas, where the other hides a recovery | With one replica, if results may never pause for minutes |

## Replicas

With one set of workers, any recovery pauses every result. A *replica* is a whole set of workers with its own epochs, placement and
checkpoints. Several follow the one log, none waits for another, and gateways answer from whichever is ahead. Each costs as
much memory, computing and checkpoint storage as the first.

Set `replicas = 2` under `[coordinator]`, where `workers` is the number in each, and start every machine's workers with `--replica 0` or
`--replica 1`. On one machine, `tidewater up --replicas 2` does both. A machine works for one replica, and a [spare](#changing-the-workers) joins whichever needs it.
`tidewater status`, `replicas` in `/v1/status` and the metric `tidewater_replica_in_step` say which are *in step*. The cluster's health is that of its soundest replica.

While updates come, the active coordinator calls a *meeting* every five seconds: an empty record in the update log, at which every replica ends a superstep
and reports a digest of its graph and results. A replica is in step from when it reaches a meeting within a second of the first to do so, until it is
late for one, stops, or begins a new epoch. An idle cluster has no meetings, so its log does not grow. A lone replica has none either, and is in step while it completes supersteps.

- **Hidden from clients:** the loss, freezing or slowing of any workers of one replica, while another is in step. A read that gets no answer
  in 50 ms goes to the others, and an inquiry that breaks starts again. Writers are held back only by the fastest replica.
- **Not hidden:** the loss of Kafka's leader, a large import, and an update that halts every replica. An export or a named pin breaks with its
  replica. An inquiry that is under way when its worker freezes waits a second, or up to 10 s if no updates come. Inserts are refused only if every replica that is in step has [full memory](#memory).
  With the local log, a node that freezes in the middle of an append holds up the others for a tenth of a second.
- **Replicas share their cutoffs.** The quickest chooses each, and the others follow in turn, up to half a second behind. If it is lost, reads wait for that much more.
  A feed of alerts goes on with another replica, with no gap, within [these limits](../../docs/reference/alerts.md#the-gateways-stream).
- **Replicas take turns.** The only serving replica in step takes in no new worker, keeps a retired or slow one, keeps its settings, does not become a
  shadow and refuses `verify --full-run`, until another is in step too. To force a change, restart one of its workers: a restart is never held back.
  A replica also stops moving vertices, for up to two minutes, as soon as no other keeps up with it.
- **To resize,** add or [retire](#changing-the-workers) workers in every replica, at once if you like. Each takes its turn.
- **To change the number,** start the new replica's workers, change `replicas` for the coordinators and restart them. The highest-numbered replicas are the ones
  that are dropped, once one that stays is in step and has a checkpoint. Switch their workers off when the status no longer lists them.
  While all that stay are down, the others still recover from their faults.
  Going from one replica to several, or back, pauses results for one recovery, since a lone replica numbers its supersteps in another way. No other change does.
- **A replica borrows another's checkpoints** if it is new, if its own are six meetings behind, or if it is restarted after halting on a record that another got past.
  With as many workers as the lender, it starts with the lender's placement. So for a large import, add the second replica afterwards.
- **The log is trimmed** only behind the checkpoints of every replica. One that has been down for longer than `trim_after`, and at least 30 s, gives
  its checkpoints up, and borrows when it returns.
- **A record can be skipped** once every replica has halted on it or on another that it cannot read, or is down. One that is down leaves the record out too when it returns.
  But if it may already have read the record, it may have the only copy, and the skip is refused until you start its workers or give it new ones.
  Nothing is skipped while a replica's halt on an update log that has changed is in force.
- **Superstep numbers** still only rise, but in jumps, and a cluster that is idle may log empty records of its own.

### When replicas differ

Results are a function of the log, so two digests that differ mean a faulty machine or a faulty release. The coordinator logs an error, and every replica outside
the majority is *disputed*: gateways stop answering from it, and it recomputes from its own checkpoint. It is served again once it agrees with another replica at a meeting.
Of three replicas, two go on meanwhile. Of two, both are disputed, and reads wait for both recoveries.

A replica that differs a second time halts.

- **If a majority goes on,** find the faulty machine, and then restart a worker of the halted replica. It starts from the majority's checkpoints.
- **If all have halted,** or the other is gone for good, nothing says which is right. Run `tidewater trust N` and then `tidewater verify`. If that finds it exact, restart a worker of
  the other, which then starts from the trusted one's checkpoints. If not, trust the other instead, which halts the first.
  Restart nothing until then. Coordinators refuse to go down to one replica until one is trusted, and the one that stays then starts from the trusted one's checkpoints. The log is not trimmed past a disputed replica unless two others agree, and `trust` is refused while they do.

A result that is computed wrongly can be served until the next meeting, for about five seconds, and for longer while its replica is the only one at work.

### Faulty memory

The digests are of results as they were computed. So with any number of replicas, each subscriber's results, each ranked group and each superstep's changes for alerts also have a checksum beside them in memory, which is checked whenever
they are read or replaced. The index by which results are found has checksums too, which are checked before a subscriber is said not to exist. If a check fails, the worker ends its process, and the cluster recovers as from any crash.

What results are computed from has parity, which is checked whenever it is read or replaced, and a failure ends the process likewise. That covers edges, degrees, counts of common neighbours, flags, ids, owners, mirrors and the schedule of expiry;
programs' values, margins, histories, totals, tallies and groups; stream time; and the leader's position in the log, its sources' names and the ids that they have used. Models, programs' parameters and the window are checked in each superstep, before it commits. So no one or two bits that change in any of those while they rest reach a result.

A worker also keeps running checksums of its edges, their times and its flags. Exports of those, and answers that show a subscriber's contacts, are checked against them, and a failure ends the process before the answer is whole.
Between supersteps the worker *scrubs* its graph, checking 25,000 vertices and ends of edges a second, so a partition of a million edges is gone through in about a minute and a half. If that finds a change, the epoch ends.
So it does if a base does not match, and that base is never finished. A checkpoint whose deltas do not lead to it is passed over for an older one.

In each case but the last, the worker's log says "has changed in memory". Test that machine's memory, and run `tidewater verify`.

Use memory that corrects errors, since [no check sees every change](../../docs/fault-model.md#nothing-survives).

## Changing the workers

Workers join and leave while supersteps go on. A new worker starts empty, and migration fills it. One that leaves is first *drained*, within any
[cap on migration](../../docs/concepts/placement.md). Meanwhile `tidewater status` says that the epoch is being resized.

- **To add workers,** start them, and they are taken in once they pass their [checks](#sick-workers). Those that start within two seconds of each other join together.
  Then raise `workers` in the coordinators' settings, since spares step in only when fewer than that are left.
- **To retire one,** run `tidewater retire NAME` with any name from `tidewater status --workers`, at work or not, and switch it off when that
  returns. The order outlasts restarts until `--undo`. One that was at work counts as one fewer of `workers`, so no spare steps in. Any other does not.
- **A spare** is a worker started with `--spare`. It holds nothing until fewer than `workers` are left, and is drained if
  you lower `workers`. Without spares, the survivors share a lost worker's part, so they need the memory for it.
  With replicas, make a whole machine of spares, as large as the others.
- **A machine that returns after a spare has taken its place** costs no epoch, and is the spare from then on. Another replica may borrow it, and gives it
  back when its own machine has returned. Before you upgrade a replica, see in `tidewater status --workers` which machines are at work for it, and upgrade the idle ones too.
- **A new replica** begins as soon as all its workers are there. With half of them or more, it begins 10 s after the last one came.
- **Workers that return to a replica that is short** are taken in together: at once when it is whole, and otherwise 30 s after the last one came.
  A recovery finishes first.
- **A replica never shrinks to fewer workers than can hold the graph,** going by `memory_limit`, so set that. While another replica is in step, the workers that are
  left must stay under 80% of their limits, and otherwise under 100%. Until there are enough, the replica waits, and the coordinator logs "too few workers".
- **To quieten migration** during a peak, `tidewater migration pause`, or cap it with `tidewater migration 2MiB`. `resume` lifts either.

These changes take a new epoch instead, and `tidewater status` says why. The workers then load a checkpoint and make a full run. Scores and rings are
served from the last superstep, writes are taken for 30 seconds, and exports and investigations wait.

- The leader, which is the first in `tidewater status --workers`, is retired.
- The replica has one worker, or would have.
- Memory is full, the settings have changed too, `placement` is `hash`, or migration is paused before a worker has been drained.

## Replacing a machine

| Lost | What happens | What to do |
|---|---|---|
| A worker | After `failure_timeout` (2 s, and at least 500ms), a new epoch goes on without it | Start another, with any name and an empty disk |
| Most of a replica's workers | The same, if a standby coordinator cannot hear them either. Otherwise the rest go on after ten times `failure_timeout`, as they do while another replica is in step, or while workers are restarting | The same |
| A worker, again and again | One that ends three epochs in a row, each within 10 s, is left out for about 30 s, even if it is healthy by then. So is one that a peer cannot reach. That doubles each time that it fails again at once, up to an hour. Time spent recovering does not count | Nothing: it is taken in again by itself. If it goes on, retire it |
| A worker's speed, or its way to its peers, the store or Kafka | After 10 to 20 s a new epoch goes on without it: see [below](#sick-workers) | Mend it. It comes back by itself |
| A coordinator, or its way to append to a log | Another takes over. Writes and supersteps pause while [most witnesses](storage.md#logs-that-went-back) are away | Start another at the same address. For a new address, change `coordinators`, and restart the coordinators and the workers |
| A gateway | Clients move to another | Start another. Only its audit log is lost |
| A feed | Calls wait in their topic | Start it again, anywhere |
| A Kafka broker or controller | Writes stall for a fraction of a second, or for three to five without watchers | Start it again or [replace it](kafka.md#losing-a-disk). Unless `kafka node` runs it, **never reuse a broker's id with an empty disk** |
| The store | Supersteps go on, and checkpoints wait. Writes go on, unless one of only two coordinators is down too. A recovery that needs the store waits 10 s, and then replays the log unless that is trimmed. If the store returns, it goes back to the checkpoint when that is quicker | Bring it back, or [adopt an empty one](storage.md#a-node-with-the-wrong-store) if it is gone for good |

## Sick workers

Every superstep waits for the slowest worker, so one that is alive but sick is replaced like a dead one. Each worker, at work or
not, checks itself every second or few. It is sick if for about 10 s it fails a check that most of the workers at work pass, or
takes over 80 ms and four times as long as they do. What most of them share is nobody's sickness, and no check grows with a worker's load.

| The status says | The check | Look at |
|---|---|---|
| `slow_processor` | Waking on time, and, while supersteps take over half a second, computing for 20 ms | Other programs on its machine, swapping, a CPU quota |
| `slow_network` | Calling four workers on other machines and being called back; the quickest counts | Its link. It takes about 40 ms on a round trip |
| `unreachable` | The same, when none succeeds | `--advertise`, and firewalls |
| `no_store` | Asking the store for an object, and writing an empty one while checkpoints fail | Its route to the store, and its credentials |
| `no_logs` | Asking both logs for their ends, on a leader whose cutoff stands still, and appending a record that changes nothing if its last append failed | Its route to Kafka, its login, and its clock |

- A spare takes its place if there is one, and otherwise the others share its part.
- A worker that is only slow is kept if the others would pass 80% of their `memory_limit` with its part, or if more than half of the
  workers would be out. Slowness does not end a recovery in its first five minutes. One without the store is kept for want of memory too,
  and checkpoints then wait for it. It reads bulk imports from their copy in the log.
- If the store fails workers on several machines, or fails some while another worker is silent, the store itself is suspected. Those workers are then
  left out only after two minutes.
- While the store is down for everyone, a slow worker is kept and a new one waits, since a new epoch might not load the checkpoint.
  A worker that saved part of the newest checkpoint is taken back if that brings all of them together, since they can then load it from their own disks.
  If it has restarted, its disk may be empty, so then it ends only a recovery. But any worker is let in if the present epoch has itself recovered without
  the store, in at most two minutes, and has saved no checkpoint since. Results then pause for about as long again. Whichever worker led when the newest checkpoint was saved
  leads these epochs, since only its disk has the leader's part.
- A new worker that fails a check is not let in. One that is left out goes on checking itself, which pauses nothing, and may come back
  after doing well for 10 s. That doubles with each relapse, up to an hour. A restart that mends it lets it back at once.

`tidewater status` and `/v1/status` list every worker that is `left_out`, and every one that is `sick_at_work`, with the reason; the metrics
`tidewater_worker_left_out` and `tidewater_worker_sick_at_work` say the same. The other reasons are `standby`, `retired`, `silent`,
`foreign_store` for one whose store is not the cluster's, `other_build` for one whose [binary](../../docs/operating/upgrading.md) is not that of the workers at work,
`quarantined` for one that ended several epochs, and `duplicate_name`. Of several running workers with one name,
the last to be heard is kept, and the others are listed under that reason as `NAME at ADDRESS`. Give them names of their own.

The checks do not find one slow link between two well workers, a slow link between only two machines,
a processor that is up to five times slower than the rest, or a crowded one on a machine with 128
workers or more. Retire such a worker by hand.

## Health

Each gateway asks both logs and every worker how they are, about once a second, and the coordinators whether they would witness a write. The state
that follows is the same in `tidewater status`, `/v1/status`, `/readyz`, the metric `tidewater_state`, the console and the feed of alerts.
Where several hold, the first is reported, with a sentence that says why. With several [replicas](#replicas) it is the best state of those that are not
shadows. `tidewater status`, the console and the `tidewater_replica_` metrics then show each replica too, and `replicas_warning` in
`/v1/status` is set while results differ, a replica is out of step, or a shadow leaves only one that serves.

| State | Meaning | `/readyz` |
|---|---|---|
| `halted` | The cluster has stopped until an operator acts. See [below](storage.md#when-the-cluster-halts) | 503 |
| `cut_off` | This gateway reaches no worker, cannot reach or append to a log that workers can, or [has other logs](storage.md#a-node-with-the-wrong-logs) | 503 |
| `disputed` | Replicas' results have differed, and nothing is read until two have computed anew and agree. Writes go on | 200 |
| `starting` | This gateway has no superstep to answer from yet | 503 |
| `recovering` | A new epoch has completed no superstep yet | 200 |
| `degraded` | A log is down or takes no writes, or a worker is down, or a worker does not answer this gateway, and no recovery has begun | 200 |
| `stale` | An update has waited over 5 s for a superstep, whichever gateway took it | 200 |
| `unstable` | Results are up to date, but four epochs or more began in the last three minutes | 200 |
| `running` | Results are up to date | 200 |

`/readyz` tells a load balancer whether to use this gateway. Every gateway sees a recovery at the same moment, and goes on taking writes
and answering reads through it, so turning them all away would only make an outage of it. A monitor should ask
`/readyz?strict=true`, which is 503 in every state but `running`. A change takes up to 4 s to show, and it takes up to 8 s more to
tell a gateway that has lost a log from a log that is down. The loss of coordinators shows as `degraded` once too few are left to witness a write.

A Kafka topic with fewer than three replicas in sync shows at once. Any other refusal of writes shows on a gateway from its first write that fails. That gateway, and a few workers on its behalf,
then try about once a second to append a record that changes nothing, until the gateway can again.

## When a program fails

A program that panics, returns a value too large for its column, or [keeps too many values](../runs/programs.md#what-they-cost) for `memory_limit`, is *switched off*. Every replica starts again without it, so the
other programs' results stand still for one recovery, and are served meanwhile. No process ends. Writes are taken as usual.

- `tidewater status` and the console name the program and give the reason, with a panic's message and line. The metric
  `tidewater_program_off` has only the kind of reason, since a message may name a subscriber.
- Its reads, exports, inquiries and feeds of alerts are refused with 409, even from a pin that was made before. If it is the first of
  `programs`, so are the reads that name none: another program never answers in its place.
- The decision is in the control log. It binds every replica, even if only one met the failure, and it outlasts restarts, upgrades and
  restores from a backup. It ends if the settings give the program other parameters or another model, except in a restore.

```sh
tidewater program on hops     # waits until it can be read, or says why it has failed again
tidewater program off hops    # for one that is too slow or too large
```

Mend the program, [roll out](../../docs/operating/upgrading.md) the new binary, and then switch it on. With several replicas a [shadow](../../docs/operating/changes.md#try-it-on-a-shadow) tries it first, so
nobody waits even if it fails again; any other trial must end before that. With one replica each attempt costs a recovery, and a second if it fails.

**On a shadow,** a failure halts that shadow and leaves the served program on. `tidewater shadow status` has the reason. If a release is on trial, `shadow stop` is refused
until the shadow's workers have been restarted. Do that with the served release, or the program will fail for every replica. A program that the settings have just added is different: it is served, as switched off.

**A program that never returns** is not noticed, since nothing tells it from a slow one. Its workers stay up and go on answering from the last superstep,
the state becomes `stale`, and the alert `Stalled` fires. One core of each such worker is busy, and a profiler such as `perf top` names the function. Run
`tidewater program off NAME`, and then restart those workers. Do the same for a converging program that never settles and has no low limit, and for
one that overflows its stack, ends the process or uses up the memory, which it will do again in every epoch.

A panic in Tidewater's own code switches nothing off. It ends that process at once, and the cluster recovers as from any crash.
