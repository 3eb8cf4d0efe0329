# The log on Kafka, and a Kafka that mends itself

**Superseded by [replicated-log](replicated-log.md).**

## Latency

Append-to-reader time is on the freshness path twice, once for each log. It was measured with
`cargo run --release -p tidewater-storage --example log_speed -- kafka://HOST:PORT/PREFIX` against four brokers that shared
one disk and 32 cores with other work. One of the quieter runs:

| Writers | Updates a record | Updates/s | Acknowledged, p50 / p99 ms | Read, p50 / p99 ms |
|---|---|---|---|---|
| 1 | 1 | 153 | 2.69 / 39.6 | 2.67 / 38.6 |
| 1 | 1,000 | 292,000 | 3.30 / 6.3 | 3.29 / 6.3 |
| 8 | 1,000 | 876,000 | 9.39 / 15.4 | 9.40 / 15.3 |
| 8 | 10,000 | 3.3M | 24.2 / 41.2 | 24.4 / 41.4 |

The same run took 25 to 67 ms at the median when the machine was at its busiest, so these say more about the disk than
about the client. What held in every run is that the reader has a record when the writer has its acknowledgement: the
medians were never 0.7 ms apart. There is nothing left to win on the reading side.

| Tried | Result | Kept |
|---|---|---|
| `fetch.wait.max.ms` 10 against 250 | Reading adds at most 0.4 against 0.6 ms; a waiting fetch is answered at once | 250: an idle reader asks 4 times a second, not 100 |
| `index.interval.bytes` 128 KiB, so that most appends dirty one file, not three | 2.66 against 3.30 ms in one pair and 28.5 against 32.2 in another, within the noise | No; worth trying on a quiet disk |

A new producer's first append took 514 and 548 ms at the median in two runs, and a new lead pays that during a recovery.
Turning idempotence off would avoid it, but then a retry inside the library could put a batch in the log before the
position that its sender is told. The wait turned out to be a timer: the producer asks for its id only when metadata
arrives from a broker that it already knows. Asking for metadata twice at the start brought it to 30 and 43 ms (`6f07fed`).

In the fault tests, writes and reads resumed 3.8 and 4.7 s after the leader was killed, 4.2 s after it was frozen, and
2.6 s after its disk was wiped.

## Where an acknowledgement's 35 ms went

One request to Kafka takes about 10 ms when all its brokers share a disk, and an update waited for several.

**In the library.** With eight writers, the log's batches held one or two records each. librdkafka seals its next request while
the last is still out, so a record waited for both of those before its own. And while five records are out it spins, which took
0.8 of a core in two gateways. No setting mends either, so records now leave in *convoys* (`343c2a7`):
all that are waiting go together, as soon as the last request is answered.

**In the benchmark.** A writer waited for each acknowledgement before it sent more, so an update also waited for the batch before
its own. Now only a batch that touches an edge again waits. That changes the measurement and not the cluster, and
`--in-flight 1` gives the old way. Such a client must keep its own order, as these writers do.

200,000 updates a second from eight writers, nine in ten of them repeat calls, with two workers on `cdlp:1`. All shared five cores
of a machine whose load average fell from 125 to 70, so compare down a column. Median / p99 in ms, five seconds each:

| | First | Second | Third | Fourth |
|---|---|---|---|---|
| As it was | 74 / 165 | 51 / 106 | 37 / 78 | 29 / 60 |
| **Convoys** | 41 / 91 | 32 / 80 | 22 / 57 | 18 / 39 |
| **Convoys, and eight batches in flight** | 27 / 111 | 22 / 88 | 16 / 45 | 21 / 62 |
| Convoys that linger 2 ms, not 0.5 | 47 / 112 | 19 / 54 | 21 / 57 | 20 / 54 |
| That, and eight in flight | 23 / 79 | 30 / 151 | 14 / 31 | 22 / 134 |

Convoys take two fifths off the median. At 50,000 a second the gain was smaller: 31, 30 and 22 ms against 33, 30 and 35.
More batches in flight mostly help the median, and did not help p99. One further run stalled for 1.2 s, for no reason that was
found. In 170 s with Kafka's folder in memory, at 20,000 a second, the figures were 7 / 34 and the worst 99, so I suspect the disk.

| Also tried, at 50,000 a second | Medians | Why not |
|---|---|---|
| Four producers to a gateway, before convoys | 37, 30, 36 against 61, 28, 40; with eight in flight, 65, 105, 66 against 25, 22, 22 | More requests mean more syncs |
| `index.interval.bytes` of 1 MiB, once more | 20, 20, 17, 16 against 18, 18, 18, 14 | No gain, for the third time |

**What is left is the disk.** Kafka syncs five times for every append on every replica: the segment, and each of two indexes
twice, even when they are clean. The one disk took 7,000 to 10,000 flushes a second, and was three quarters busy. No setting
changes that, and brokers with disks of their own do not share the queue. This file system has no journal, so that was not it.
The brokers' collectors also paused 13 times in 20 s, for 6 to 24 ms each, which is about the hundredth that p99 sees. Another collector
was not tried.

## Telling a lost record from old news

A deposed leader can say that the log is shorter than it is, and a log can be cut and regrown to its old length. So a
reader whose place is denied connects afresh and rereads its last record. Different bytes end it at once; a short log does
only after ten seconds of denials. The clock can cause a needless stop there, never a wrong answer.

## A leader that never hears that it was deposed

The audit cut one broker off from the rest of Kafka and left it within reach of Tidewater. Kafka chose a new leader, and no
superstep completed for the three minutes that the test waited. Killing and freezing had never shown this, because they break
the connection. This broker answers fetches with nothing, and tells anyone who asks that it still leads.

Every client asked twice a second, and librdkafka already prefers the higher leader epoch. But it puts the question to the
broker that it spoke to last, and for a reader that is always the leader. So readers were stuck for good: the lead's, the
coordinators' and the gateways'. Producers got away by luck, being replaced at each time-out: the lead's timed out twice,
ten seconds apart. The feed, which never gives up on a client, was stuck too.

The options were tried with `cargo test -p tidewater --test faults stale_leader`, which aims the cut at the leader of each topic:

| Option | Longest stall of results |
|---|---|
| As it was | Over 180 s, when the test gave up |
| Connect to every broker (`enable.sparse.connections=false`) | The same: the leader is still the one spoken to last |
| That, and fetches that wait a second, which makes the library ask around them | 10.3 s; it does nothing for producers |
| **After a second of silence, speak to every broker** (`7acf80f`) | 4.4, 4.1 and 5.4 s, of which about three are Kafka's |

A second client as a witness was not built. The Rust binding does not show leader epochs, so it could not say which of two
brokers is right, and every stuck client would have to be replaced, with whatever it had queued.

The only call that goes to every broker is the one that lists consumer groups, so that is sent, and nobody waits for the answer.
This leans on how the library picks a broker, which it does not promise; the test will say if that changes. A busy client of the
logs sends nothing more. Two idle clusters of four workers ran side by side on a busy machine, one with the change:

| | Without | With |
|---|---|---|
| Tidewater's processes, % of one core, in four spells of 40 s | 3.5 to 4.3 | 4.1 to 5.0 |
| Kafka's eight, newly started | 22 to 34 | 26 to 41 |
| A lone write until it can be read, median of 40, in two runs | 57 and 73 ms | 62 and 70 ms |

The ten seconds of denials above had assumed that a deposed leader soon learns the truth. A reader that is denied now hears the
other brokers first, and keeps the client that found the true leader.

## A stall that is not explained

`partitions::brokers_and_controllers_are_cut_off` failed once, on a machine whose disk took 100 ms for each append. The first broker was cut off six seconds after the first write, and
neither log took another record in four minutes. No answer was wrong and nothing acknowledged was lost. Every Kafka process was still running, and their logs were deleted with the test's folder.

| Guess | What became of it |
|---|---|
| Clients kept asking the deposed broker | Unlikely. The leader made forty new producers, and the library starts each at a random broker |
| The cut broker shrank the in-sync set to itself before the cut was whole | Eligible leader replicas are on, and cover that. Writes also stopped within 200 ms |
| A broker that could not register in time hung as it stopped | It exits in half a second |
| A second broker was out of sync all along, or the controllers had stopped deciding | Possible. A run in which a second broker died by accident looked exactly the same from outside |

The first cut alone was then repeated about 110 times on an overloaded machine: 59 times as it is, 26 times with Kafka's processes frozen at random for up to 3.5 s while they started, and 24 times with
every sync slowed. Writes always resumed, but for that accident. So the cause is not known. The test is unchanged, except that it now keeps Kafka's logs when it fails, and a node that runs out of memory
now ends instead of running on without a thread. A watchdog that restarts a broker which stays out of sync was not built: it could not be tested against the cause, and a broker that is killed loses its right to lead.

[Controllers on slow disks](bugs/slow-controllers-elect-nobody.md) were later shown to stop deciding, which fits that disk, and that is mended. Nothing shows that it was this stall's cause.

## A broker that gave up too soon

With a load average of 400 to 800 on 32 cores, a local Kafka that was started again served nothing for three minutes, and `nodes_go_on_when_they_cannot_print` failed. The controllers held one election
after another, and the broker that Kafka was waiting for, as a partition's last leader, exited twice. Its logs of those exits were not kept, but its registrations were being refused, and it had only 15 s to register. Each new start then took 50 s.
It now has 45 s. The elections' own time limits were left alone, because they decide how long the loss of a machine with a controller and a broker pauses writes. The test is unchanged, and was not run again under that load.

## A record in the log before its position

Once, on an overloaded machine, the audit found a superstep with one batch more than its cutoff allowed. Idempotence was meant
to rule that out, and it has a hole. When a record runs out of time, librdkafka starts a new sequence and sends the younger
records of the same batch as new, though Kafka may have them. A test that makes two records share a batch showed it at the first
try: the younger was at positions 3 and 4, and its writer was told 4. Its updates apply only once, but they applied early.

`enable.gapless.guarantee` leaves out time-outs, by its own description. So the library now has no time limit at all (`2154a7a`). Ours ends
the append after six seconds and discards the producer, whose other records go on under their old numbers. The writer is told 3.

## A planned restart

Every append is synced, so killing a broker loses nothing, and at first that was the only way in which `tidewater kafka node` stopped one. But the controllers then take three seconds to miss it,
so each broker of a rolling upgrade cost as much as a failure. The command now passes SIGTERM on and waits, and the broker hands over what it leads before it ends.
[Measured](runs/benchmarks.md#kafkas-brokers-brokerssh) with `benchmarks/machine/brokers.sh`, the worst freshness was 0.26 to 0.78 s, against 3.1 to 5.0 s for a kill.

The brokers' time limits were left alone. Three seconds of a loss are the session's, and with a shorter one a new controller has fenced healthy brokers. On an overloaded machine
the other two seconds could not be told from waiting for a core, so nothing was tuned to them.

## Knowing that a disk is not what it was

| Option | Empty disk | Old copy |
|---|---|---|
| Kafka's own refusal to start unformatted | Caught | Missed |
| A counter raised at each start | Caught | Missed if copied since the last start, the usual case |
| The folder's inode | Caught | Missed if restored in place; and moving the whole cluster looks like losing every disk |
| **A stamp raised each second, on the disk and then in a ledger** | Caught, even while the node runs | Caught unless from the last second |

Repairs keep no state of their own. A lost broker is any id that the ledger no longer lists, and each step is worked out
from what Kafka reports, so a crash halfway changes nothing. They use Kafka's protocol directly, through `kafka-protocol`,
because librdkafka lacks these calls and each command-line tool starts a JVM. A wiped controller had its vote back in under
6 s, and a wiped leader's replicas were whole again in 6 s, with small logs and writers running.

## When Kafka has no leader that it trusts

After a crash of all brokers Kafka waits for the last leader, and if that disk is lost it waits for ever. A forced election
takes the first live replica, however far behind. The first plan was to force it with only the longest log running, and the
second with only the log of the latest epoch, as Raft votes. Both are wrong. A deposed leader can hold a long tail that
nobody followed; and Kafka, unlike Raft, commits an old epoch's records without writing a new one, so the latest epoch can
be on a replica that missed them. The rule that holds counts copies: see `crates/io/kafka/src/election.rs`, whose tests are
those two cases. In the test of this, with the first replica in line left behind on purpose, the cluster was whole 22 to
25 s after it was started, against 8.5 s for a crash in which Kafka found its own leader.

Two bugs were planted to see the tests fail. Electing Kafka's own choice erased records, and the reader stopped with "the
topic has changed at position 72". Ignoring the stamp's value let a restored disk return under its old id.

## No disk is trusted

Stamps need a ledger, which separate machines lack, and they miss a flipped bit. So now every start is checked against the other nodes. These ways were weighed, from Kafka's source; only the last of each table was built.

| To keep Kafka from electing a broker that has restarted | Why not |
|---|---|
| Remove its mark of a clean shutdown | Needed, but not enough: a partition with nobody eligible still goes to its last leader |
| Assign its replicas to a lost folder | The broker assigns them back as it starts |
| A new id at each start | Every restart would copy every log |
| **Do not start it while it is the last leader of a partition that has none, unless it has everything** | |

| To compare logs | Why not |
|---|---|
| Ask the brokers | They must be running, and one that does not lead tells only where its log ends |
| A port of our own | It needs a guard, and every broker would need the others' addresses |
| **Post outlines among Kafka's settings, and read them from the controllers' log** | |

Controllers have no such place while they have no leader, so each stands in for Kafka on its own port. TLS and logins were not written again in Rust: Kafka takes three kinds of key store and
five kinds of login, and any that was left out would have stopped working. A relay of 170 lines of Java uses Kafka's own classes instead.

## Wrong guesses

- That only our two topics exist. A reader that never joins its group still makes Kafka create `__consumer_offsets`, and
  with its three replicas the cluster never counted as whole. The fault tests hung on it.
- That a wrong password would come back as an error. Calls just time out; only a client that is polled hears the reason.
- That building OpenSSL is cheap. With librdkafka it took 8.7 CPU-minutes, so development builds leave it unoptimised.
  It stays in the default build, because a production Kafka without TLS is rare.
