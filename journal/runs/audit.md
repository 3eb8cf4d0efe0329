# The audit's verdicts, with their evidence

## How they are checked

The check shares no code with Tidewater or with [its checker](checker.md), and is not part of this repository.

**The runs.** Three controllers, five brokers, two or three coordinators, three gateways, the workers and both feeds each run as a process with a network and a disk of its own.
Writers, readers, importers and backups work while nodes are killed, paused, cut off, and given old or empty disks. Every request and answer is recorded, and every answer is
compared with what one machine computes at its cutoff. Stray records in transactions run only by themselves, and so do two faults in which every node is killed, and the leading broker last:

- **The old leader** then returns on an old copy of its disk.
- **The empty leader** returns on an empty disk, under its own id or a new one.

**The scenes.** What needs a setting of its own, such as a full disk, a hostile client, a wrong clock or an operator's slip, has a script that makes that happen on a real cluster.

Neither can cut the power, and the runs have graphs of some thousands of subscribers.

## The verdicts

Of the 90 promises, 64 held and 26 are broken. Each verdict names the commit that it is for. Two more runs and the scenes held on `1d0cecd` too, and nothing was run on any later commit.
A promise that an open [known issue](../../README.md#known-issues) breaks is marked as broken, however rare its fault.

| On `2f9d59b` | |
|---|---|
| Runs | Four with three minutes of random faults, and two with chosen ones |
| Faults | 162 |
| Requests | 115,722 |
| Answers compared, and at how many cutoffs | 102,575 at 7,141 |
| Promises that a run broke | None |
| The longest recovery | 15 s |
| Of 151 scenes of earlier bugs: held as written | 143 |
| Held once adapted, by changes that nobody else has read | 7 |
| Held on a less busy machine | 1 |

[The journal](../audit-of-the-witnesses.md) has each scene that did not hold as written, and why. `largest_hub_crashes_its_worker_for_good`, which takes 30 GB and 40 minutes, was not run, and the size that it tests has never been reached.

| Promise | Verdict | Tried on | How |
|---|---|---|---|
| P1 | **Broken** | `2f9d59b` | By two known issues that this check did not try, a log that loses writes can go unnoticed. Also P9 and P31. It held in the runs. A write that the logs lost while the store was away is now missed, and a gateway that is left with copies of the logs takes no write. |
| P2 | Held | `2f9d59b` | In its scenes, also when `min.insync.replicas` is lowered just as two brokers drop out. |
| P3 | **Broken** | `2f9d59b` | Only by faulty memory, a known issue: two changed bits can cancel. It held in the runs. |
| P4, P5, P7, P17, P19, P23, P30, P64 | Held | `2f9d59b` | In the runs, and in their scenes where they have any. P30 held for coordinators too. |
| P6, P22 | **Broken** | `2f9d59b` | The position of a write whose loss goes unnoticed in P1 is given to the next. They held in the runs. |
| P8, P14, P18, P24, P32, P36, P41, P44, P47, P50, P51, P59, P63 | Held | `2f9d59b` | In the runs and in their scenes. |
| P9 | **Broken** | `2f9d59b` | If every node is given a copy of the store at once, what is trimmed meanwhile is only in the copy. With the original back, the cluster halts and says why. [No design survives that](../../docs/fault-model.md#nothing-survives). |
| P10, P11, P12, P13, P65 | **Broken** | `2f9d59b` | Only by faulty memory, as P3, and since work in progress has no check. All but P65, which was not tried again, held in the runs. |
| P15 | Held | `1bc6d57f` | With programs that compute wrongly, `verify` found a wrong result in either of two replicas. It found a ring list that alone was wrong, with `--full-run` and without. |
| P16, P25, P52, P58, P60 | Held | `2f9d59b` | In their scenes. |
| P39, P54, P62, P68, P77, P78, P80, P81, P85, P87, P88, P89 | Held | `1bc6d57f` | In their scenes. |
| P20, P21 | Held | `2f9d59b` | In the runs and in their scenes. Adapted to witnesses, so did the two in which the control log and the disks go back while the store takes no writes. |
| P26 | Held | `2f9d59b` | In the runs. |
| P27, P28, P46 | **Broken** | `1bc6d57f` | By a known issue that was listed later, and that this check did not try: a feed that reaches only two brokers, which are cut off together, stops until an operator restarts it. They held in the runs, in which no node ended by itself, and in their scenes, of which the largest hub's was not run. |
| P29, P33 | **Broken** | `1bc6d57f` | While the controllers' syncs are slow they elect no leader, and the loss of one broker then stops writes, and reads without `min_superstep`. They held in the runs. |
| P31 | **Broken** | `2f9d59b` | In a Kafka that Tidewater does not run, a broker on an old disk still erases the other replicas. [`tidewater rebuild`](../../docs/operating/lost-logs.md#rebuilding-the-logs) is the way back, which this check did not try. In Tidewater's own it held, after the old and the empty leader too. |
| P34 | Held | `2f9d59b` | In the runs and in its scenes. |
| P35 | **Broken** | `1bc6d57f` | One slow link between two workers is never noticed. It held in the runs and in its other scenes. |
| P37 | **Broken** | `1bc6d57f` | As P9. And of two machines, one that has a copy of the store is not left out. |
| P38 | Held | `2f9d59b` | In the runs and in its scenes, also for a damaged byte in the local control log, or in the update at a checkpoint's cutoff. |
| P40 | Held | `1bc6d57f` | In the runs and in its scenes, also for a gateway that is left running across a restore. |
| P42 | **Broken** | `2f9d59b` | On two machines, a clock that is behind can have calls refused, which is a known issue. No scene emptied the graph, not by a live call during a replay, nor by a wrong time at a first start. |
| P43 | Held | `1bc6d57f` | In its scenes. A worker with no edge that held 93% of its limit took a flag and an import, which `8e559141` refused. |
| P45, P82 | Held | `2f9d59b` | In the runs and in their scenes. A file that shared three rows with another was refused. |
| P48 | Held | `2f9d59b` | In the runs and in its scenes. Ten brief crossings that only a lost replica had shown were all told. The scene of a replica that has just recovered can no longer be set. |
| P49 | Held | `1bc6d57f` | In its scene, and in the runs, whose quiet feed never said `progress` while results were 17 s behind. |
| P53, P56 | **Broken** | `1bc6d57f` | By a known issue that this check did not try: under a large `memory_limit`, a first import without communities is not refused, and does not fit. Their scenes held, and that of the largest hub was not run. |
| P55 | **Broken** | `1bc6d57f` | A source can open its budget of gaps at each gateway, one analyst can use up everyone's flags, and one packed batch can fill a feed's memory. A false file also kept other imports out, and that fix has not been checked. |
| P57 | **Broken** | `1bc6d57f` | A token takes one more source in each epoch in which it reserves ids. In its scene the store, the caches, memory and open files stayed level. On `2f9d59b` files' indexes left with the window. |
| P61 | Held | `1bc6d57f` | In its scenes. They cannot cut the power, but a trace showed the audit file synced before a flag was acknowledged. |
| P66 | Held | `1bc6d57f` | For panics in five places, a value that is too large and too many values, and through restarts, a restore, two upgrades and a return. |
| P67 | Held | `1bc6d57f` | For 600 explanations and pieces of evidence while flags changed all the time. The reasons' counts of flags were recomputed, and their points were not. |
| P69 | Held | `1bc6d57f` | Each of nine planted faults failed with a small case. Two sound programs passed, and a cluster computed one of them exactly at 25 cutoffs. |
| P70 | Held | `1bc6d57f` | A replica of three that computed wrongly was disputed within seconds, and came back once mended. No wrong answer came later than two seconds after that, even from a gateway that could not read the control log. |
| P71 | Held | `1bc6d57f` | Through a trial, a promotion and a restart, and beside shadows that panic or compute nonsense. |
| P72 | Held | `1bc6d57f` | Through upgrades and returns with a binary that poses as other releases, a resize and a change of programs. A release that differs was not promoted. |
| P73 | **Broken** | `1bc6d57f` | After two minutes, workers are left out for a server of the store that fails them. No replica shrank below its graph. |
| P74 | Held | `1bc6d57f` | No gap and no repeat while workers of each replica in turn were killed, frozen and slowed. |
| P75 | Held | `1bc6d57f` | For answers, the 409, the feed's gap, the Python and Rust clients, and the console in a browser. |
| P76 | **Broken** | `2f9d59b` | A log whose loss goes unnoticed in P1 is not refused. The scenes of blank and rolled-back logs held. |
| P79 | Held | `1bc6d57f` | Five restarts with wrong clocks did not shorten the wait, and an old import and a chunk that was never logged were deleted. Coordinators announced the right default for seven pairs of log and store, without reaching Amazon's. Indexes are under P57. |
| P83 | Held | `1bc6d57f` | An import that was never ended showed after about 22 s if it fell silent, and after five minutes if it trickled on, with the time to compute it. |
| P84 | Held | `1bc6d57f` | In the runs and in its scenes, with aborted transactions too. A feed stopped with 78 where Kafka had deleted or compacted calls away, and where an operator's mark hid ids that another writer had used. |
| P86 | **Broken** | `1bc6d57f` | No budget bounded the indexes that a writer stored for files without rows. Indexes have changed since, and that has not been checked. Its scenes held. |
| P90 | Held | `1bc6d57f` | As the leader of a log was restarted three times, no write took a second. |
