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
