# Getting past a record that cannot be read

## The problem

At `1638789`, one line typed into the updates topic with Kafka's console producer ended a cluster for good. Halting was right. But `up` exited on a
halt, every restart halted again before its first superstep, and `backup` needed a superstep, so nothing that shipped could save the data. The
simulator's drills for a changed log and a lost import had passed, because each ends by putting the original back, which an operator may not have.
A program's value that was too large for its column was an assertion, so it killed each worker after every restart.

## The options

None of the losers was built.

| Option | Why not, or why |
|---|---|
| Pass over foreign records by rule | No operator is needed. But someone writes where they should not, perhaps calls that they believe are being scored, and it does nothing for a lost import |
| A setting that lists positions | Two nodes with different files would compute different graphs, and a backup would not know |
| A later record in the update log that cancels the earlier one | It would travel with backups, but every reader would have to look ahead without bound |
| **A record in the control log, and a stand-in in the export** | One pure rule decides, and every epoch starts from a state that has the decision. `backup` and `verify` read the export, so they cannot forget it |

The rule accepts only the position on which the newest epoch has halted, so a slip of the hand cannot remove a sound record, and only if no
kept checkpoint holds that position. Without the second condition, one recovery could load the rows from a checkpoint and another could skip them.
The running checksum of the log still covers the bytes that are really there, so a log that changes under a skip is noticed as before.

Only bytes that do not even begin like a record are known never to have been acknowledged. For anything else, both `skip` and `backup` want
`--accept-loss`. A backup that left things out and merely warned would overwrite last night's whole one, on the day that the store was mounted wrongly.

## What else had to change

The lead reads ahead, and reported a failure as soon as it met one, even with sound records still queued. So a restarted cluster never completed a
superstep, and had nothing to serve. Now the failure waits its turn, and results go up to the position before. That does not help with a lost import: its
position has been declared by the time a worker misses the object, and a cutoff never goes back.

In the control log a stray record needs no operator. Its rules already ignore whatever they do not accept, and all readers see the same bytes.

A value that does not fit could have been cut down, which is a wrong answer, or could have failed only that program's reads, which needs a way
to run a superstep without one of its programs. For now it halts the cluster once, naming the program and the column but not the value, which may be a subscriber's number.
It now [switches that program off](failing-programs.md) instead.

## A stray transaction

The skip did not help against a producer that used transactions. The marker that ends a transaction takes an offset which no consumer is shown, and
the reader took the missing offset for a lost record, which cannot be skipped. In the control topic it kept every node from starting. Two more cases
followed from reading only committed records: an aborted transaction hid its own records, and an open one hid all of ours for up to fifteen minutes.
The reader now takes uncommitted records, so what it sees never depends on how a transaction ends. That left the markers.

| Option | Why not, or why |
|---|---|
| Pass over any missing offset | Compaction, or a segment that was deleted by hand, would lose acknowledged updates in silence |
| Pass over one missing offset after a stray record | A marker can come long after its records, and a reader that starts at a checkpoint has not seen them |
| Number each writer's records | The loss of a writer's last record would not show |
| Fetch the batch in Kafka's own protocol | Exact, but it would need TLS and SASL of its own |
| **Watch where a second consumer stops** | The library moves its position past a marker. Given one batch at a time it stops just after one, and it never does after a lost record |

The second consumer can miss a marker if two batches reach it in one poll, so it tries five times. That error would stop a sound log, and could never
pass a damaged one. The test has Kafka compact a single record away, so that the gap is exactly as wide as a marker's.

A marker is handed out as an empty record, which changes nothing and needs no skip. A transaction can hold thousands of records, and each used to need
a skip and a recovery of its own, so one skip now covers every stray that is in the log at the time.
