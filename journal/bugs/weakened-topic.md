# A topic that was weakened under a running cluster acknowledged updates with one copy

## How it showed

`weakened_topic_takes_writes`: with `min.insync.replicas` lowered to 1 and one broker left, a write got a 200 and was on one disk.

## Cause

The topics were checked only when a gateway or a coordinator started.

## The first fix, which left a gap

Each process that appended looked at the topic every second, and after each append while fewer than three replicas had last been seen in sync. A setting that was lowered in the second in which
two brokers dropped out still let a write be acknowledged with two copies. No look before an append can vouch for it, since a broker that shuts down in good order leaves at once.
A policy class in the controllers was weighed, but it would have left every Kafka that is not ours as it was.

## Fix

After each batch, the broker that acknowledged it is asked for the topic's settings and replicas (`kafka/durability.rs`). The batch counts only if the settings are sound and three replicas are in sync.

- **That broker, and no other.** A broker puts a change into the metadata that it reports before it acts on it. Any other broker may lag. The Rust binding gives neither the broker of a delivery nor a
  question about replicas that goes to a chosen broker, so both come from the C library.
- **Both questions.** The in-sync set that a leader reports can lag behind the one that it uses, which the setting covers. The setting means nothing on a topic that was moved to two replicas, which the set covers.
- **A connection of its own.** A broker takes one request of a connection at a time, so on the producer's the question would wait for the next batch's sync. The next batch does not wait for the question.

The thread that looked every second is gone. The first batch after a weakening is now logged and then refused, where it used to be kept out; later ones are kept out.
To get past this, a setting would have to be lowered and raised again between an append and the question, while two brokers drop out and the leader still reports them in sync.
An attempt did not show that. The setting was lowered and raised 677 times while two followers were frozen ten times, and each of the 102 acknowledged writes was on three disks. The gap stays possible.

## Test

`nothing_is_acknowledged_from_the_moment_that_the_leader_would_make_too_few_copies`, and `stops_while_its_topic_is_weakened` within `conforms_and_refuses_what_it_cannot_trust`.

## Cost

`log_speed` in a development build, on five cores that also ran Kafka's eight processes, on a machine with a load of 40. Whole runs differed by a factor of four, so the figure that counts is how long after
a separate reader had a record its writer was told, between medians:

| Writers, updates a record | Before, ms | After, ms |
|---|---|---|
| 1, 1 | 0.0 to 0.3 | 2.4 to 2.7 |
| 1, 1,000 | 0.0 | 1.6 to 2.7 |
| 8, 1,000 | 0.0 | 1.3 to 5.0 |

Those are four alternate runs. With both builds running at once, under a load of 100, one writer's median went from 16 to 24 ms up to 20 to 27 ms, and the reader's hardly moved.
Eight writers that each wait for their last answer went from 22 to 27 ms up to 37 to 46, in four runs of four. The likely cause is that they used to come back within the producer's half millisecond of
lingering, and so rejoin one batch, and now stay in two batches that take turns. Writers over HTTP could never come back that soon.

Witnesses read and sync a record while the question is out, so a write waits for the longer of the two, not for both.
