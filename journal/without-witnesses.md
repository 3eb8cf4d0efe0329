# Without the witnesses

## The problem

With [seats in the coordinators](hosting-the-log.md), every record was synced twice on each coordinator's disk, once by its seat and once by
its [witness](anchors.md). A write waited for a commit and then for a vote, and a superstep for two more votes. The witness filled the disk
that the seat needed, and writes did not resume after that. Both layers guarded against the same fault, an old or empty disk, and both
lay on the same disk, so the second caught next to nothing: whatever took a seat back took its witness along.

## What is left to guard

The seats survive one bad disk, and two while the third holder is up. Beyond that, most disks go back together, as when all machines are
restored from snapshots. The witnesses went back with them then, and only the store's anchor and running gateways could tell. So those stay.

| Option | Verdict |
|---|---|
| The store's anchor halts the cluster, and gateways go by the halt | Between the log's start and the halt, writes are acknowledged in the lost ones' places. With the store out, that lasts for ever, and putting the right disks back then loses the new writes |
| A seat takes no updates until it has seen the store | The tightest. But a follower that restarts in an outage of the store would stop all writes on becoming leader, and the log would have to know of the store |
| Each gateway compares the logs with the store | No gateway could restart in an outage of the store |
| **A gateway asks the coordinators once a second** | Chosen. Any one that has seen the store is enough, and one that restarts takes another's word. No write waits for a question of its own |

The question names the gateway's last write and the last control record that it has read. That finds a loss which the store never heard
of, and a gateway on a copy of the logs. The workers hand in release 0.1.0's receipts by the same question.

No coordinator follows the update log any more. The active one reads the last 64 records once a second, and fewer if they are over 1 MiB.

**The collector does not wait for an anchor before it deletes.** It only compares. A full store takes no anchor, and must be collected.

## What is weaker

- The witnesses would have halted a cluster whose *log alone* lost its last second, by a bug in the seats. Nothing does now, unless the
  write's gateway still runs. The [model and the simulation](replicated-log.md) are the evidence that there is no such bug.
- Two old disks of three lose the last second unnoticed. They did before, since the witnesses were on them.
- `rebuild` cannot bring back a record that is damaged on every seat, and cannot ask running coordinators. It no longer writes to the old
  control log, so an old cluster that starts beside a copy of its store from before the rebuild does not know of it.

## Room

Witnesses dropped their copy when a disk ran low, while the log kept its own for `trim_after`. Now there is only the log.

| Option | Verdict |
|---|---|
| Refuse writes until `trim_after` has passed | What it did: up to an hour's outage, for a margin that nobody had asked for |
| Move old segments to the store | Checkpoints hold the same, and are smaller |
| Cut any `trim_after` short | An operator who sets two days may need them |
| **Cut only the default short** | Chosen. It begins when the log has half of the room, since two bases may have to be saved first |

The leader asks for a new base while a seat is filling and everything that can be trimmed has been. Otherwise none would come once writes have stopped.

With two replicas that was not enough, as `full-seats` showed in two of its first three seeds. The checkpoint from before they last agreed holds
the log until they meet again, and no meeting is called without writes. The collector now calls one.

## What failed on the way

The witness had synced the names of the folders above its own. Without it, a power cut soon after a first start took a seat's whole `dir`,
with every acknowledged write. The test of power cuts found that, and a seat now syncs each of those names.

At first only gateways asked. In one seed of `mended-beyond-cutoff`, a leader that had run on declared the record in a lost write's place just
before the halt, which kept the right log from being put back. Leaders now ask too.

## The 15 bugs that no voter can see

| Bugs | Their guard now |
|---|---|
| rolled-back-logs | The scenario `rolled-back-logs`, and `logs_that_went_back_on_every_seat_…` on real processes |
| short-rollback, young-write-vanishes, last-moment-lost-while-the-store-is-out | `old-seat`, `empty-seat` and `two-old-seats`, on the real log. With more bad disks than that they are beyond the fault model |
| late-anchor-is-passed-over, late-loss-halts-nothing | `late-store` and `remembering-gateway` |
| halt-on-a-loss-could-not-be-accepted | The same and `stopped-gateway`, and `the_status_and_verify_name_a_lost_write_that_was_given_up` |
| supersteps-that-nobody-remembers | `forgotten-supersteps`, and `numbers_rise_though_…` |
| what-the-checks-of-the-logs-miss | `filled-place`, `later-write`, `gateway-on-a-copy` and `read-on-a-copy` |
| backup-of-a-shortened-log-exits-0, backup-of-a-halted-cluster-lacks-acknowledged-updates | The two tests `…_backed_up_only_if_the_loss_is_accepted` |
| old-logs-acknowledge-just-after-a-rebuild, replaced-logs-acknowledge-again | `unseen-rebuild`, and `operations/replaced_logs.rs` |
| copies-go-before-a-checkpoint-is-seen-whole | `full-seats`, whose store loses an object of each new checkpoint |
| lost-replica-fills-the-witnesses | `spared-seats` |

## `Advance(0)`

It is still a probe, a filler, a backup's marker, a census and the carrier of a chunk's piece. Records of their own would need a new format of
the update log, and every reader would have to keep the old meanings for stored logs. So that would add cases, and remove none.
