# Keeping a log's two histories apart

## The problem

When most disks went back, their voters elected a leader and committed records before any coordinator had looked at the store's anchor.
The cluster then halted, as it should. But the old disks now had a history of their own, in terms that the lost one had used too, or in later ones.
Four bugs had that cause: [a splice](bugs/late-voter-hides-logs-that-went-back.md), [two remedies that failed](bugs/old-disks-shut-out-newer-ones.md),
and [a rebuild that took the wrong copy](bugs/rebuild-passes-over-the-only-whole-voter.md).

## Two logs match only if their records do

| Option | Verdict |
|---|---|
| A chained checksum in each frame | Not built. It needs new frames, a new summary and readers of the old ones, and Raft cannot resolve a conflict within one term. It alone would also cover a leader that is put back with its memory |
| Draw part of the term, but only in elections without a sure majority | No: a deposed leader can go on with old disks in its own term, and their next election is an ordinary one |
| **Draw the low 32 bits of every term** | Chosen. Raft's own check is right again, no stored format changes, and one point names a whole history |

Two histories share a term once in 2^32 rollbacks. Terms of earlier releases count as election 0, so the gauge of elections begins again.
A client used to ignore any leader below the highest term that it had seen. With drawn terms that shut it out after every other rollback, which a scene found. It now does so only for two seconds.

## The anchor comes before the election

| Option | Verdict |
|---|---|
| Let old disks elect, and discard their history when a newer disk returns | No: it deletes committed records on a guess |
| Let them elect once every seat has shown that it lacks the anchor | It keeps `backup` and `skip` as they were, but newer disks that come later then meet a second history. Kept only under `--accept-loss` |
| A second anchor, in terms and positions | No: it is more to store, collect and give up, and stores of earlier releases lack it |
| **A voter that is not sure backs only a log that has the anchor** | Chosen. Old disks stay as they are, so one newer disk mends all |

Each coordinator folds its own copy of the control log, which tells it which anchors are the cluster's, and holds its files against those.
Voters pass the result on as a point of the log. The first design took any peer's word. But a voter that was left behind has seen the store long ago, and would speak for four old disks.
So a voter asks the store first, takes a peer's word only for a point at or after the anchor, and goes by its peers alone only if the store does not answer.

A folder's three seats are on one disk, and come back together. They elect as before.

With no leader, no record can say that the cluster has halted. Gateways conclude it from the voters' statuses.

## Trims

A trim stays out of the log, since full disks must be able to trim. But a voter takes a client's trim only as far as the control records that its own coordinator has read allow,
and a peer's only by a committed entry that it has itself. One beyond the log's end used to trim all of it, and is refused. A folder's seats have no coordinators of their own, and check only the last two.

## The evidence

| Check | Result |
|---|---|
| Seeds 0 to 99,999 of [`going_back.rs`](../crates/state/quorum/src/tests/going_back.rs), in which any number of disks go back amid partitions, pauses and restarts | None ran on without the anchor, or used a term twice. 306,000 disks went back, and 28,402 histories halted until a newer disk returned. CI runs 200 |
| The model: all of three disks go back, with a record | 100,000 states, safe. It finds a breach without the anchor, and without the anchor's position |
| The same with two elections | 388,000 states, safe. It finds a term that is led twice, unless terms are drawn |
| Three of five go back, with no record but the leader's first | 53,000 states, safe. All five with a record did not finish in 100 s |
| Six planted bugs | Scenes catch all six, the random histories two, and the model two |

The first campaign failed at seed 16,593, by the checker's fault: a deposed leader counted late answers, and committed an entry that the anchored log had too. The check now allows just that.
The histories have one rollback each and a store that answers, and their host compares terms where the real one compares records.

## What it costs

Acknowledgements do no more work, and a cluster that has a leader asks the store nothing more. No time was measured.

- After a reboot a voter reads its control log once more, and waits for the store, or for two seconds, before it votes or follows.
- If all machines reboot while the store is out, there is no leader. Writes and supersteps waited then anyway, and now the status does too.
- A backup of logs that went back needs one start with `--accept-loss`, and an empty disk counts under that flag only once every coordinator runs.
- The voters' messages have new versions, so coordinators of this release and the last do not mix.

## What is left

- A leader that is put back with its memory can still give other records the same term.
- Disks that have a second history do not discard it. Beside fewer than four newer ones, it takes a rebuild.
- If the store is out, a voter that was left behind can still lead old disks. The coordinators halt that, as they did.
