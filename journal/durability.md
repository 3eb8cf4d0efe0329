# Who keeps the three copies

**Superseded by [replicated-log](replicated-log.md).**

## The problem

An acknowledged update must be on three disks, all workers must agree on what a cutoff includes, and one coordinator at most may be obeyed.
Each of those is consensus, where a rare bug loses data silently.

## The options

| | For | Against |
|---|---|---|
| Raft inside Tidewater | Nothing else to run | Replication, repair and membership to write and prove, none of it about graphs |
| Kafka for updates, and etcd for control | Leases and compare-and-swap | A second quorum to run |
| **Kafka for both, and an object store for checkpoints** | Workers hold nothing that cannot be rebuilt | Eight more processes, and Kafka's own ways to lose data |

Only the last was built. The figures that follow are from trials of Kafka alone, made before the engine and not kept in this repository, on
loopback with one busy disk. [kafka.md](kafka.md) has those of the real client, and [folder-log.md](folder-log.md) the log that needs no Kafka.

## One partition

With one partition a cutoff is one number, and the order of any two updates is plain. It carried 3.9M updates a second, and more
partitions only added syncs. Acknowledgement p50 / p99 in ms, at 200,000 updates a second, lingering 5 ms:

| Partitions | 100 updates a record | 1,000 |
|---|---|---|
| **1** | 6.7 / 12.8 | 8.1 / 12.3 |
| 8 | 34 / 103 | 9.2 / 13.8 |
| 32 | 55 / 153 | 9.3 / 12.3 |

The price is that one worker reads every update, which [is not yet the limit](recomputation.md#the-lead-is-not-the-limit). There are four
replicas with three required, since with three of three, writes would stop whenever a broker did.

## Taking over

| | p50, ms |
|---|---|
| Kafka's transactions, which fence the old coordinator | 528, or 1,040 if it has one open |
| **Append a claim, and read it back** | 3.4 |

A claim fences nobody: a deposed node's appends still succeed. So every node acts on a record only after reading it back with no later
claim before it. Transactions would also have slowed each append from 3.3 to 58 ms.

## What failed

- **Kafka's default time limits.** A frozen leader stalled writes for 61 s; for 9.7 s with a tuned client, and for 3 to 4 s with tuned
  brokers too. Tighter still, a new controller fenced healthy brokers, and writes stopped for the whole freeze.
- **A wiped broker under its old id.** With the brokers killed one by one and the last wiped, Kafka elected it and lost 323 acknowledged
  records, though unclean elections were off. Hence the rule in [docs/kafka.md](finer-rules/kafka.md#losing-a-disk), and the running checksum that
  notices a changed log.
- **Leaving repeats to the idempotent producer.** It wrote one record twice across a crash of all brokers, so Tidewater [keeps ids itself](ids.md).
- **`rskafka`,** which would have spared a C build, hung for all 25 s of a leader's freeze and wrote duplicates. The client is librdkafka.
