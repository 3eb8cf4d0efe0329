# The simulator

`testing/sim` runs the real `Worker`, `Coordinator` and `Reader` on one thread and a virtual clock. The network, both
logs, the store and the disks live in memory, and misbehave in every way that their interfaces in `crates/base/host` allow.
A seed decides the cluster, the settings, the stream, the faults and which task runs next, so it replays exactly.

```sh
cargo test -p tidewater-sim                                      # thousands of seeds, and the fuzzing
cargo run -p tidewater-sim -- storm --seed 5000 --count 100000   # any range, with counts of what it reached
cargo run -p tidewater-sim -- storm --seed 7                     # one seed, with every fault and log line
cargo xtask mutants                                              # plant bugs, and see each one caught
cargo xtask mutants "shipped twice"                              # only those with these words in their names
```

## Scenarios

- **`calm`** has no faults. On 1 to 30 workers, *every* superstep of every program is exported and compared with
  `testing/reference`, while vertices are moved at random, stars swing across the degrees where treatment changes, and
  the stream repeats ids, saturates weights and sends late calls. Most seeds also run a program whose result shows
  any wrong mark or count of common neighbours. A second epoch is a failure.
- **`hubs`** is the same, with a star that is led through promotion and demotion, and a program whose result shows any
  wrong margin around it.
- **`storm`** overlaps up to 15 faults under load, each aimed between two frames, appends or puts: crashes with lost,
  stale or corrupt disks; freezes; nodes that are stopped most of the time, or starved of processor time;
  partitions (one way too, and from the logs and the store); delays and broken
  connections; appends that fail yet land late or twice; damaged checkpoints; a store that comes and goes, or fails some readers only; a machine whose workers return one by one; a node with an empty store of its own, or a copy;
  a store that denies what it holds, spoils a download or fails one object;
  workers added and retired; restarts on
  another number of workers. In one storm of four, a greedy reader also holds pins and abandons its requests.
  One node's clock jumps about throughout. Then all heal, and the cluster must recover by itself. One storm in eight ends with one more
  harm to a machine, and fails `recoveries` if that costs a replica more than two epochs.
- **Replicas** are in one of every four storms of any kind, and in every **`replicated-storm`**. There are from one to three, and meanwhile an operator changes their
  number and the settings, and starts, promotes and abandons shadows. **`lost-replica`** harms one replica, and fails `masked` if a client notices. So does **`taking-turns`**, which
  changes the settings or the number of replicas. **`last-replica`** fails `gated` if a change of workers ends the epoch of the only replica that is left.
- **`common-floor`** reads with no floor from a gateway that is cut off, and then loses the leader at the very moment that it logs a superstep. Last, it begins a read while an earlier search for the log's end is held up.
  In every scenario under load, one more reader goes from gateway to gateway with no floor.
- **`passed-number`** loses the replica that has shown an idle cluster's last cutoff under the higher number. **`unheard-worker`** restarts one worker just after another has fallen silent.
- **`mute-leader`**, **`mute-coordinator`** and **`mute-gateway`** let a node read the logs but not append to them. With **`stranded-follower`**, **`sleeping-coordinator`**,
  **`coordinators-apart`**, **`namesakes`** and **`empty-graph`**, they require the cluster to come back, or to say what is wrong, with no help from an operator.
- **`promotion`** promotes a shadow while the serving replicas lag or a gateway is cut off from the control log, and then logs a stale claim. **`differing-replica`** makes one
  replica's results wrong, for a while or for good. **`abandoned-replica`** keeps one down until the log has been trimmed past it.
- **`failing-program`** makes a program fail in any of its methods, on some workers or all. It must be switched off once, stay off through a restart of everything,
  and be exact again once it is mended and switched on. **`failing-shadow`** does that to a shadow, and fails `stays on` if the served program is switched off.
- **`live-resize`** adds, drains and takes back workers under load, and **`released-spare`** does so with a spare. A new epoch is a failure. There, and in one storm of three, further terms
  move buckets at random. **`broken-handover`** loses a node as a term begins, and fails `answered` if a read is refused. **`drained-history`** allows a feed no gap for a worker that has left.
- **`fault-in-each`** takes a worker from every replica at once, and fails `answered` if a read is refused.
- **`exposed-placement`** slows one worker's links, and fails `masked` if the other replica is still moving vertices a second later.
- **`trailing-feed`** fails `masked` if a feed stays with a replica that falls behind, and **`resumed-feed`** if one has a gap because its replica was lost while its client was away.
- **`brief-crossing`** pauses each replica in turn for a moment, and fails `told` unless the feed tells every crossing from any replica's superstep to the next.
  In **`lost-crossing`** the only replica that showed one is then lost, and in **`recovered-crossing`** it has just recovered.
- **`false-crossing`** has a feed pass on a wrong replica's brief crossing, and fails `told` unless a gap follows once that one is found out.
- **`orphaned-feed`** resumes a feed in a replica that is being dropped, while the last one still answers from its old epoch.
- **`cut-off-feed`** resumes a feed on a gateway that has been cut off from the control log while the cluster went down to one replica and up again. In **`unread-promotion`** it misses a promotion.
- **`switching-feed`** harms each replica in turn after a rush of writes, and fails `masked` if a feed of alerts has a gap. Wherever there are replicas,
  `told` holds the feed to the reference at every cutoff of any replica, outside its gaps. **`lagging-replica`** makes the replica that lags the quickest to answer a pin or a restarted gateway.
- **`calm-suspicion`** and **`storm-suspicion`** are `calm` and `storm` with [the learned score](../../docs/tasks/train.md) as the first program.
- **`calm-converging`** and **`storm-converging`** are the same with `wcc`, `bfs`, `sssp`, `lcc` and `kcore`. The searches often have limits that they reach, and `exact` holds every read to whether they have converged.
- **`calm-fields`, `storm-fields` and `waiting-fields`** give calls [fields](../../docs/tasks/call-fields.md), and hold every byte of every activity against the reference.
- **`import-storm`** is a storm in which even tiny imports are previewed and placed before they are loaded, so that faults strike there too.
- **`returning-machine`** harms one machine after another, with recoveries that take 12 s, and brings its workers back one by one. It fails `recoveries` if
  a harm costs more than one epoch, or its end more than one, or any at all once a spare has taken the machine's place.
- **`rolled-back-logs`**, **`short-update-log`** and **`lost-waiting-write`** cut the logs back while all is down, and fail `refuses` if anything is then acknowledged. **`filled-place`** does so while the gateways run. **`gateway-on-a-copy`**, **`read-on-a-copy`** and
  **`leader-on-other-logs`** give one node logs of its own. **`lost-write-without-store`** and **`short-rollback-without-store`** cut the logs back around an outage of the store.
  **`absent-witnesses`**, **`empty-witness`** and **`changed-witnesses`** fail `refuses` if witnesses that missed or forgot a lost write make a majority.
  **`stopped-gateway`**, **`later-write`** and **`late-witness`** also require that the halt lasts until the loss is accepted, and then ends. **`no-witness`** fails `refuses` if anything is acknowledged or shown without a majority.
- **`forgotten-supersteps`** cuts the control log back with no witness left, and fails `forwards` unless the first answer has a greater number than the last, and no lower cutoff.
- **The scripted scenarios** (`--help` lists them) each hold one fault in force and say what must happen meanwhile.

## Checks

They judge what clients sent and got, the logs and the store, and never a node's memory.

| Check | Fails if |
|---|---|
| `durable` | an acknowledged record is not in the log where the client was told |
| `saved` | a checkpoint is committed before all its parts are in the store |
| `once` | the edges differ from the log's up to the cutoff, with each id applied once |
| `exact` | a value or a ranking differs from the reference |
| `one owner` | a vertex has no owner or two, or a worker holds other edges or mirrors than its vertices need |
| `whole` | an answer lacks a vertex, or has one too many |
| `tagged` | a superstep is shown that the newest epoch had not declared with that cutoff |
| `one definition` | the programs change unasked, an answer has those of the other side of that change, or a shadow is shown before its promotion |
| `kept` | a replica loses an object or a record that it would recover from |
| `gated` | a claim that could have waited ends the last serving replica in step |
| `compared` | a difference between replicas is not found within ten seconds, raises no alarm, or is mended by borrowing |
| `forwards` | a gateway goes back, even across its restart, or answers from earlier than was asked; or a read with no floor is older than any gateway's earlier answer |
| `consistent` | a node warns of anything that no fault explains; otherwise a new epoch would hide the engine's own bugs |
| `present` | a gateway takes a wrong time for the present |
| `answered` | a point read or a ranking fails while one machine is lost |
| `honest` | a gateway does not name the fault that is in force, or names one that is not |
| `halts`, `skips` | the cluster goes past what it cannot read, does not say why it stopped, or skips what it was not told to |
| `progress`, `steady`, `collected` | after healing there is no fresh export, epochs keep changing, or old checkpoints or anchors stay |

`tests/ageing.rs` runs a year of stream time, with a window, repeated calls, dead letters, sources that fall silent, and restarts. Results must
equal the reference's. The nodes' memory, which its allocator counts, the gaps in ids, the store and both logs must be no larger in the last month than
in the second, but for a few percent of noise in their means. After each of those months the window is emptied, and the lowest sizes are compared far more
closely, so that a leak of two bytes a superstep shows. Then the memory of one busy day must be given back, and at rest no needless object or update may be left.

`tests/fuzz.rs` garbles real frames, requests, responses and checkpoint objects inside a running cluster, mostly with
the checksum made to fit. Nothing may panic or allocate wildly. Where the checksum is left alone, every check must pass.

## What it cannot show

- It does not run the gateway's HTTP, the transport, Kafka or the file system. A missing `fsync` is invisible to it.
- Tasks switch only where they await, so it finds no data races. Clocks differ by an offset, but tick alike.
- Computing takes no time, so a busy or starved worker is one whose computing thread is stopped, and links never fill.
- Backups and restores are tested on real processes only.

[The journal](../simulation.md) has what it found, and which check catches each planted bug.
