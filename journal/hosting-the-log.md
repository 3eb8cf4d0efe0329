# Hosting the replicated log

## The problem

[The replicated log](replicated-log.md) is a library. For a cluster to use it, the coordinators must run its voters, every node must find
them, and the stored logs of three releases must become its seats with nothing lost. It goes in as a third kind of log, under the
[witnesses](anchors.md) and off by default, so that two independent layers judge each other until it has earned the default.

## A seat in a coordinator

| Choice | In the place of | Why |
|---|---|---|
| The coordinator's own port, and its place in `coordinators` | A port and a list of their own | No new setting, firewall rule or certificate |
| A thread for the voter, which also serves the port | The coordinator's one thread | An election follows 150 ms of silence. Other requests are handed to the coordinator's thread, so its code still runs on one |
| Connections of its own for each log's client | The node's | A heartbeat would wait behind megabytes of updates |
| A coordinator that fails keeps its seat | Exiting with 78 | systemd does not restart that, so one wrong `window` would cost a copy, and a bad control record all five. `up` still ends, since it must say why |
| No file is kept open | Cached descriptors | A deleted folder would go on taking records. An open costs microseconds beside a sync |
| Notes in `/dev/shm`, with the boot's id | `/run`, or the first place that can be written | Users cannot write to `/run`. With a choice of places, one process could leave an outdated note for a later one |

A panic still ends the whole process. One that recurs at every start takes the seat away, until an operator gives `--log-only`.

**Founding.** Empty seats cannot tell a new cluster from one that has lost its disks, or whose log is still in Kafka. A coordinator lets
them found a log only once the store has shown no cluster. So `log = "replicated"` without a conversion starts nothing, and says what to run.

**`up` needs the log before it has coordinators.** It reads the window and the name from the control log, restores backups, and only then
writes the settings. It could start coordinators that wait for those, but that is one more state in every coordinator. So it holds all
seats itself for that moment, and hands them over. The notes keep them sure, and the second election took 0.1 s.

**New logs have a label,** as in `replicated://second`, which names their folder and is in every message. It does for a restore and a
rebuild what a prefix does on Kafka, so neither command needed a second path, and neither deletes the old logs.

Two assumptions broke, both on the log's own empty records. Every reader warned of each as a stray in the control log. And a restore marked
the update log only if that was empty, and looked for the mark at position 1, so a restored log would have passed for a whole history.

## The converter

| Option | Verdict |
|---|---|
| A backup and a restore | It works, but gives a new identity, so every client restarts |
| Appending through the leader | Raft's own entries would shift the positions |
| Each coordinator copies Kafka for itself | They must agree on the end. Only an append proves an end on Kafka, and each append moves it |
| Writing one seat, and letting the others catch up | Empty disks count in no quorum |
| **One reader, which writes every seat** | Chosen. A seat is a folder, or a coordinator that was started with `--await-conversion` |

Each seat writes a draft. When all have finished, all set aside what they had, and only then does any install. So after a crash the seats
have one attempt's log or none, and a second attempt simply begins again. `up` names the new logs in its folder last of all.

Before it copies anything, it holds the old logs against the anchors in the store and on most witnesses' disks. Having those disks' locks also
shows that the old cluster acknowledges no more. It does not read the receipts of release 0.1.0: the witnesses do that at their first start.

It reads through `Log`, so another number of seats is the same conversion. Only `up` offers that, since it can hold both sets of seats.

Folders of all three releases, with the local log and with Kafka, were trimmed, killed, converted and compared: edges, flags, results, seen
ids and imported files were the same. A record that cannot be read stops a conversion, even if checkpoints cover it. `rebuild` is the way on.

## Compression

Records of the benchmark at 200,000 updates a second, compressed one by one, on a busy machine:

| | Left of 3.4 KB | With call fields, of 5.8 KB | Compressing, ns a byte | Decompressing |
|---|--:|--:|--:|--:|
| LZ4 | 0.79 | 0.66 | 1.7 | 0.7 |
| zstd, level -1 | 0.72 | 0.60 | 4.2 | 1.5 |
| **zstd, level 1** | 0.63 | 0.53 | 5.4 | 2.4 |
| zstd, level 3 | 0.64 | 0.52 | 8.2 | 2.7 |

Ten times longer records leave 0.60 and 0.51. It is a wrapper around `Log`, so the records' format, the witnesses' checksums and backups do not change.
On a running cluster a seat took 27 MB in the place of 45, in each of three pairs of runs. Their times were spoilt by other work on the machine.
It is on unless all coordinators are on loopback, where there is no link to spare and every reader's CPU is the workers' own.

## The simulator

Five real voters run as nodes of their own, since most scenarios have two coordinators and kill them freely. The model log stays, as a
record: a reader of each voter fills it and must agree with it, and every acknowledgement, read and proven end is held against it. So all
the old checks work unchanged. About 35 scenarios falsify a log to test the witnesses, as no voter can be made to. They go on with the model
from that moment.

Storms also kill, freeze and cut off voters, cut their power, fill their disks, and give one at a time an empty, old or damaged disk.
All 164 scenarios passed one seed, and the first 131 three more. Sixty storms had 549 faults in the voters, of which 183 were bad disks, and no
witness objected. A run takes about 1.6 s of a core, so CI has those storms and eight scenarios.

Two scenarios failed at first. In `cut-off-zone`, a gateway that reached no seat waited out each probe, and stayed ready too long. The
client now fails a question once no seat has answered. In `hidden-floor`, a node whose appends are refused could still prove the log's end,
rightly, since that takes no append. The fault now refuses both.

## Real processes

The acceptance check passed on five seats and on three, with coordinators killed, frozen and wiped, and a crash of everything.

With `TIDEWATER_TEST_LOG=replicated`, the old fault tests run on seats. Most that start their cluster by `up` were run once, and passed:
a storm, repairs, resizing, replicas, checkpoints, overload and full disks. That of replicas under the learned score was stopped after 400 s
on crowded cores, still making progress. Two failed, and are not mended.

- `scores_and_rings_are_served_without_any_one_worker_and_with_no_recovery` freezes every coordinator. That now stops the log too, so a read
  without `min_superstep` cannot learn its floor.
- `writes_that_a_full_store_has_stopped_resume_once_it_has_room` leaves each coordinator 60 MiB, and writes did not resume. The likely cause,
  not confirmed, is that the seat takes half of that, so the witness never completes the segment of 32 MiB that it would free. The seat
  frees nothing for an hour, since a full disk does not hasten trimming. Both need an answer before this log is the default.

The tests of partitions lay out Kafka's machines themselves, and have not been ported. The witnesses' rebuilds on small disks were not run.

## Speed

`bench --workers 2 --programs degrees --subscribers 100000 --repeats 0.9 --writers 8 --rate 200000 --verify full`, in the profile `fast`,
with the witnesses, without TLS or compression, and **with folders in memory.** Eight cores of a busy machine. Every run verified. Times are
in ms, and include the writers' 4 ms of batching.

| Three runs of 6 s, in turn | Acknowledged, p50 / p99 | Freshness, p50 | Coordinators' cores |
|---|---|---|---|
| Five seats | 6.2/13.9, 6.4/14.9, 5.2/10.4 | 32, 33, 24 | 2.7 to 3.1 |
| The local log | 4.5/9.2, 4.2/8.5, 4.3/8.6 | 23, 21, 22 | 1.0 to 1.1 |

| The longest acknowledgement | Killed, and restarted at once | Frozen for 2 s |
|---|--:|--:|
| The leader | 128, 134, 140 | 205, 215, 219 |
| A follower | 23, 27, 29 | 26, 27, 38 |

Offered 2M updates a second, it took 1.23M and 1.26M, and offered 1M it took 0.89M and 0.96M. The two workers were full, results fell
seconds behind, and the machine's load average was over 100. So that is no measure of the log's own limit.

**On separate machines it was far slower, and the cause is not known.** With five coordinators of one core, 2 ms apart, and call fields,
acknowledgements took 166 to 270 ms at p50. The leader's core was 70% busy and 30% stolen, and it counted three times as many bytes sent as
the others received, which points to retransmissions. That has not been reproduced.
