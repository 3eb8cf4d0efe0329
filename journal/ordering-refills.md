# Ordering refills

## The problem

With two replicas, one worker that was killed, frozen, slow or without the store reloaded all of its replica. At 400M subscribers that took 87 to 247 s for the loading alone, with a machine lost every five minutes, and in [the drill](drill.md#at-the-full-size) one replica never came back.
This entry is about the coordinator's half of the remedy: who takes a lost rank, when, and which troubles are worth one.

## The record

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a refill is logged | The repair's own `Amend`. Its `joining` workers take the first of its `vacated` ranks, and the survivors share the rest | A record of its own. A machine with too few spares needs both in one term, and the fencing is the same |
| A refilled rank's buckets | They stay where they are, and the stand-in gets their results from the other holder | Making the backup their home, as for a shared rank. Later terms would move each row twice more |
| A loss during a refill | Another repair, which names the living stand-ins again | Dropping them, as a resize's newcomers are. Their ranks would be shared out |
| When the replica counts as in step | Once it reaches a meeting after the repair's first complete superstep. Its digest is compared there | From that superstep. It is then still behind by the whole refill |
| The running digest | Every worker counts its share again from its table | Keeping the shares at a second worker. No share is that of its worker's present rows, once buckets have moved |
| Where its leader resumes | At its own replica's last declaration, from which it follows the listed cutoffs like any replica that has fallen behind | At the cluster's highest, as a new epoch does. The backlog would be one superstep |

## When

| Case | Rule | Why |
|---|---|---|
| Several replicas | A loss is noticed after `failure_timeout`, with no probes | The other hides the wait. A probe's verdict on a freeze of half a second would cost a refill, and the last replica in step would stall for all of it |
| Every lost worker is back, or spares can take every rank | At once | |
| Too few stand-ins, or only some of a machine's workers are back | Wait 5 s while another replica serves. Otherwise wait 0.75 s, and only for a process that has ended | To share a rank costs memory and the placement, and to fill a machine's ranks from two leaves no whole spare |
| Some are back, too few stand in, and another replica serves | Wait 30 s from the last return | The first version shared the others out at once, as the simulator's `short-replica` showed |
| The survivors lack the memory, and nobody stands in | They keep their graphs until one comes | |
| A worker that only its peers cannot reach | It is replaced, if they have kept their graphs | |
| A shadow, or a disputed replica | A new epoch, as before | Nobody reads it, and operators restart its workers in order to end its epoch |

The waits were chosen, and not tuned. They are under the supervisor's and a container's usual times for a restart.

## A tenth of the drill

The rules above failed on real machines, with 40M subscribers and two replicas of four workers. All their waits were seconds, and everything that they chose instead took minutes.

| Seen | Now |
|---|---|
| The only spare was in a third zone, and was never used | The replica's own zones first, then those that no other replica uses, and for a refill any |
| A worker was back after 30 s. Two seconds after its loss, an epoch of the other three had begun, which took 345 s. A frozen one woke after 20 s, during a sharing that had not ended after 163 | While another replica serves, sharing or a smaller epoch waits as long as it would take: 30 µs for each vertex of a share, from that epoch. A whole epoch waits a quarter of that, and a replica with no cover a tenth |
| Peers stop for a frozen worker after about 12 s, and it would have been replaced on waking | A repair that vacates nothing lets all go on |
| A zone was cut off for 25 s. The spare alone claimed its replica, and kept it when the others came back | Under half of the workers never start a large graph beside a replica that serves, and otherwise wait half of their time. A recovery makes way for twice as many workers if they would finish a minute sooner |
| As the partition healed, a coordinator that had been cut off itself heard two of three workers, and repaired the third away | Once half have come back from a silence, the rest get up to 30 s |
| The base after the import was saved at 15 to 30 MB/s a worker, and nothing could be refilled for 105 s | An urgent base has eight parts on their way at once |

These were checked in scenes on a made-up clock, and not yet at that size.

## The second tenth

[That run](a-tenth-of-the-drill.md#the-second-try-failed-too-later) showed that "for a refill any" zone was wrong.

| Seen | Now |
|---|---|
| A stand-in came from the other replica's zone, whose loss then stopped both | A refill never takes one from there. A new epoch does only if fewer than half of its workers, or too few for the graph, are to be had elsewhere. Such stand-ins lower a replica's merit, so it leaves when its own workers return |
| A frozen worker was back 108 s before its stand-in was ready | It [goes on](#calling-a-worker-back) |
| A recovery began again for a loss, with three workers of four | With nobody serving it waited a tenth of the reload, 38 s. It now waits as long as the three would be slower, 98 s. By its layout, no spare was free in that run |
| In a scene, a recovery whose workers had given up still waited for the silent one beside a spare, by the rule for 28 to 75 s | It begins at once |

In the whole drill a recovery of 212 s began again for a link that was down for 60 s, since peers gave a silent worker up after 12. They and the coordinator now wait half as long as the recovery has taken, and then it goes on where it was.
A recovery still begins again for a worker that has lost its memory. Keeping the survivors' loaded shares would gain no time, since the stand-in must load its own, and all compute side by side.

### Calling a worker back

Waiting longer before the refill was rejected: it adds that wait to every real loss, and nobody knows how long a freeze will last. So the refill begins as before, and can be taken back.

A worker that hears of a repair without it stops, and keeps its share and its undo records until that repair has ended. It and the survivors report which supersteps they have staged and settled. If it has the survivors' stable one, a second repair names it as the stand-in of its own rank. The survivors undo whatever the first had done, as they would for a second loss, and the new refill finds nothing lost.

- **It has no say in which superstep is stable.** The rule was the lowest that anyone has staged. But the others may have staged one more with the frames that it sent before it froze, and have settled that in the first repair. So the workers check again what the coordinator saw, and one that lacks the superstep loads its share like any stand-in.
- **It goes on for 250 ms after it is told.** That lets it stage such a superstep from the frames that waited for it. One that was cut off at that moment never gets them, and is not called back.
- **All of a repair's ranks go back, or none.** Any other stand-in would have to begin again.
- **Only absence counts.** A worker that was replaced for being slow looks well at rest. The coordinator that ordered the repair remembers why, so after a change of coordinator the refill simply runs to its end.

The simulator's `return-during-refill` stalls the stand-in at any point, and also calls workers back when it is too late. A rank that is being shared out is not given back, and a worker that has restarted has nothing to go on with.

### Catching up

In the whole drill a refilled replica, 200 s behind, applied 150,000 updates a second against 200,000 that came. Placement took up to 1.2 s of each superstep of 3 s, and each superstep took only what one wave of the leader's read-ahead holds. The rule that puts placement off during a backlog had ended, since it compares that read-ahead with a portion that had outgrown it. The replica that served did the same when it was 100 s behind.

So a replica now places nothing, for up to 15 minutes, while its read-ahead is full as a superstep begins, or while it is out of step and short of the newest listed cutoff. A resize goes on. One that is out of step also leaps by up to eight waves at a time, and by no more than one for each worker, which bounds what a worker must be able to undo. Its checkpoints go on, since without them its tails would outgrow their bound. Neither change has been measured at that size.

### A replica that never arrives

In the whole drill a replica recovered for 2,000 s. It was at work, so it kept its checkpoint and the log after it, and all five coordinators' disks filled. While the log is filling, a replica that is out of step, and has saved nothing as new as another's oldest checkpoint, is now given up like one that stays down. The wait doubles each time, or a recovery that needs longer than the disks allow would never end.

## What it still costs

- Every worker of the replica saves a new base after a repair, since the barriers of a checkpoint are numbered in a row and a repair skips numbers. With a loss every five minutes, that is a base every ten for each of two replicas, where [a calm one](small-store.md) has one every twenty or so.
- A replica that has been stopped for `trim_after` is given up, and then needs a new epoch though its survivors have kept their graphs.
- Spares are judged by their checks as of the loss, since nobody is examined while a member is silent.

## A spare could not join the older epoch

Epochs are numbered over all replicas, and a worker refused every epoch older than the newest that it knew. So once replica 0 had the later epoch, no spare could join replica 1 but by a new one. With two replicas that is every other loss.
Between replicas a worker now goes by the control log's position, and its mailbox keeps the first frames of any other epoch.

## Small causes

- **The store.** A worker without it is replaced by a refill. If that is impossible it stays, for as long as another replica is in step and has the store. Its replica then holds the log back.
- **A worker's return** restarts no recovery. One that was under four seconds old used to be. The worker now joins by terms, which costs it its old share.
- **Hurried meetings** wait while a replica is being repaired. Each cuts a superstep of the serving replica short, and a refill would have had thirty.

## A worker that is somewhat slow

A check under 80 ms passed, and a worker with a quarter of a processor waits 60 ms in a trial. A lower limit alone would evict sound workers on a busy machine. So there is a second, milder verdict.

| | Slow | Lagging |
|---|---|---|
| It waits for its processor | 80 ms, and four times as long as most | 50 ms, and likewise |
| For three quarters of | 10 s | 60 s |
| It leaves | If the others have room | Only if a well worker takes its place |
| Probation, which doubles up to an hour | 10 s | 10 min |

Processors used to be tried only while supersteps took half a second, which such a worker does not cause. They are now also tried, for five seconds in two minutes, while one worker is waited for during over a fifth of the time, and without a break while that one does badly.

Then 100 real one-core machines showed the opposite fault. An eighth of them lost 15 to 45% of their time to their hosts. Three were left out as slow, which stalled results for 42 s and gained nothing, since every exchange waits for the slowest that is left. So a slow worker now leaves only if both of these hold:

- Its mean wait for the processor is four times that of every worker that would stay.
- It has been slow for twice as long as the change would stall results, or for five minutes. The stall is *estimated* at 300 µs for each vertex of a share in a recovery, which is what that run showed, at 15 µs in a repair, and at nothing while another replica hides the repair.

In scenes on a made-up clock, a worker that was kept waiting in two seconds of three was never replaced in three hours. A lag that followed the rank, as a hub's would, changed hands at most ten times in the first hour and twice in the fourth.
