# Rules that last

## The problem

An alert was a crossing, so a score near its threshold flapped: in five hours 74 of 292 numbers crossed again. A rule read one program, lived only in a feed's arguments, and could reach only Kafka.
The score was kept from falling by constraints on its trees, which cost recall, when all that users need is that an alert is not withdrawn.

## A rule on several programs

| Option | Cost | Verdict |
|---|---|---|
| The history keeps whole records | Every call changes the counters, so each would copy the score's row too, and push the scores' changes out | Not built |
| Workers evaluate stored rules in each superstep | Rules enter the engine, its digests and both cores | Not built |
| **Join the programs' histories when a feed asks** | A walk back from the present rows through every later change | Chosen. A cluster without such a feed pays nothing |

The walk needs each vertex's present row, which a resize moves to another home. So such a rule gets a gap at each term, and its feed catches up. A history has no changes of ids, so these alerts leave `community` out.

`degrees` and `activity` still do not run by default, which they would if they cost under a tenth. Replayed alone, twice, on 100,000 subscribers with fields and a busy machine, their computing and publishing took 3.6 and 3.0 µs an update between them, where all of a replay of `suspicion` took 11.6 and 13.0.
A replay runs one program, so that may count some work twice. In a lightly loaded cluster they added 8% to 26% to the workers' memory.

## Closing an alert

Opening is by crossings, which miss nothing. Closing could be too, but `--until` usually holds for nearly everyone, and its crossings would be of the whole graph. So the feed asks about its open alerts alone.
As SQL, each such question would be a line in the audit file with every open number in it, each second. `POST /v1/rules/check` is counted instead.

**"No call for a day" needs a time that the graph does not keep.** With a week's window an edge's time is rounded by a day, so an alert would close after one to two days.
The check also gives a checksum of the number's count of calls and its first and last rounded times. While that stays the same it has not called, so a feed that is running knows the last call to within a review.

**A mark closes an alert only if it has changed.** A flag gives a score of 1,000, so "is marked" would close a threshold's alert as it opened. The feed remembers a closed alert whose number still matches, since every catch-up would raise each flagged number again.

## Where the state lies

The control log has the rules, and a backup a copy. Open alerts are the feed's own: in a compacted topic beside its alerts, so that a feed to Kafka still needs no disk, or in a file for a webhook.
An alert is kept before it is sent, and so is its closing. So a crash repeats a record under the same id, and never makes a second alert.

## What a second reader broke

| Fault | Cause | Cure |
|---|---|---|
| A number that matched had no open alert | A closing was sent before it was kept, since its repeat does no harm. But after a crash it was not repeated if the number had risen again, and the rise was taken for a dip | A closing is kept first |
| A reader dropped a new alert as a repeat | An id was the rule, the number and the cutoff. Two thresholds share all three, and so do two catch-ups of an idle cluster, and a restore begins its cutoffs again | The id has a hash of the cluster, the condition, the cutoff, and a catch-up's own time |
| An alert closed three hours after a call | Under a window shorter than a day, a call that came and left while the feed was down left no trace | Whatever a review could not have seen counts as a call. Entries are kept twice in each window, so a short restart delays nothing |
| A cleared number's alert closed at once | `fraud` has no column `cleared`, and its alerts were read as saying no | The feed asks |
| A flag never closed its alert | It came while the feed was down, and so was taken for an old one | A marked number that no longer matches counts as newly marked |

Two more were found by reading, and have no test, since each needs a review to fall between two given events. A review could overtake a catch-up, which then reopened what it had closed. And among replicas a review could bear a lower number than the event of its own cutoff.

A feed to a webhook was killed about once a second under random writes, and its records were held against a model of a rule on three programs. With no other fault, each of 114 rises had an open alert. With a lost worker and a retirement, or with two replicas, 18 of 110 and 25 of 112 had none at once, all of them in gaps that the feed told of.
No alert was doubled, false or closed early, every final match had one, and DuckDB found the same matches in the exports.

With 100,000 open alerts of a rule on two programs, three workers and 5,000 updates a second, in one run each on a busy machine:

| Subscribers | From a write to its alert: median; worst of 60 | From a flag to its closing: median; worst of 50 |
|--:|---|---|
| 200,000 | 57 ms; 287 ms | 13 s; 40 s |
| 1,000,000 | 164 ms; 346 ms | Not measured |

The feed took 2% of a core and 375 MiB, and its file 72 MB.
