# Frames through shared memory

## The problem

At 3,500 updates a second for each worker, an update took about 90 µs of workers' CPU, and 56 of those were the network's thread and the kernel. Each frame cost a write to a socket, a wake-up of the
receiver's I/O thread and a read, and the last one of a hop woke the computing thread too. A prototype with rings in one shared file took a third off, but trusted its peers and left its file behind.

## The design

`crates/io/transport/src/polling/` has it. The engine only says how many frames it still awaits, so the simulator runs the same engine as before.

| Question | Chosen | Rejected |
|---|---|---|
| Whose ring? | One for each connection, with one writer | One for each receiver, which a writer that froze in mid-record would block for everybody |
| Frames that do not fit? | The connection's socket, with two rules that keep the order | Fragments, which need flow control and a second backlog |
| How large? | 64 KiB, of which small frames keep to two pages | 256 KiB. Both ends count it as resident, so 20 workers could show 195 MB |
| Waking | A countdown in shared memory. Only the last awaited frame writes to an eventfd | Spinning, which burns shared cores; a futex, which cannot be waited for together with sockets |
| Finding each other | Sealed memfds over an abstract Unix socket, offered inside the handshake | Files in `/dev/shm`, which outlive a kill, fill a container's quota and cross network namespaces |
| Other machines' frames | The computing thread polls their sockets. While it is busy, the I/O thread reads them four times a second | Leaving them unread, since a peer gives up on a socket that stays full for 8 s |

A connection through a proxy shares nothing, and nor does one between two users.

## What each change gains

These are 20 workers on 32 quiet cores, with 2M subscribers, `suspicion`, Kafka, and 200,000 updates and 20,000 reads a second for 8 s. They are builds of the development profile from before the flat layout, in turn,
and every run passed sampled verification. Each row adds to the one above.

| Change | Workers' µs an update | Freshness p50, ms | p99 | Supersteps | Resident bytes an edge |
|---|---|---|---|---|---|
| None | 56.8, 54.4, 52.6 | 153, 145, 154 | 258, 257, 369 | 93, 98, 90 | 152, 136, 140 |
| The computing thread reads its sockets | 56.1, 51.6, 62.9 | 125, 153, 209 | 352, 289, 464 | 121, 98, 81 | 134, 140, 152 |
| Shared memory, still on the grid route | 58.2, 52.7, 59.1 | 149, 136, 132 | 357, 277, 360 | 99, 108, 115 | 146, 137, 145 |
| **The direct route** (chosen) | 51.2, 56.1, 50.8 | **119, 123, 109** | 215, 263, 221 | 129, 121, 140 | 137, 143, 137 |
| Shards as threads of one process, with frames by pointer | 49.7, 57.7, 52.8 | 110, 125, 118 | 238, 285, 243 | 134, 125, 129 | 119, 126, 113 |

Together they take a fifth off the median and fit in 39% more supersteps. **Their gain in CPU for an update, 6%, is within noise at this rate,** where computing is nearly all of the cost, and neither of the first two
shows any by itself. We had expected more. The runs at 3,500 a second for each worker, where frames matter most, were lost: two clusters were started side by side on the same ports.

## One worker a machine

Threads that pass pointers are the most that any way of passing frames can give, and they were no cheaper or fresher than the rings. They showed 13% less resident memory, but a sum over processes counts their shared pages many times.
One crash would also take a machine's shards with it. So they lost. The commit "Try every shard as a thread of one process" has them, and "Remove the trial of shards as threads" removes them.
Threads that read each other's values in place, with no mirrors, were not built.

## Damage, and many workers

With twenty shared pages of five loaded workers overwritten by random bytes, results paused for at most 3.3 s and were verified exact.

600 workers had 15,294 mappings and 129 MiB of resident shared memory between them, and none had over 203 descriptors. They ran on seven cores of an overloaded machine, where they applied the stream and had the right checksum,
but a worker was evicted as slow before the results could be verified. 1,000 were not tried.

## What remains

A profile of 20 workers at 25,000 updates a second, on a very busy machine, has these shares of their CPU.

| Share | Where |
|--:|---|
| 14% | Rings, frames, packing and the mailbox. No function has over 1.1% |
| 9% | The allocator, for frames and computing together |
| 8% | The computing thread in the kernel |
| 15% | The I/O thread, which now carries no frames: it follows the logs, and answers reads and heartbeats |

The limit of 32 workers for the direct route was not tuned.
