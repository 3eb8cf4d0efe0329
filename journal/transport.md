# Who writes to the socket

A superstep is a dozen all-to-all exchanges of mostly tiny messages, so the cost of one small message sets the floor
under freshness. A worker computes on one thread and has its sockets on another. Either can make the system call.

- **Task.** The sender queues the frame and wakes the I/O thread, which writes everything queued for that peer.
- **Direct.** If nothing is queued for that peer, the sender writes. The I/O thread takes only what a full socket refused.

Both are in commit afe6320 (the feature `writer-task`). Measured with

    cargo run --release -p tidewater-transport --example exchange -- NODES ROUNDS MESSAGE_BYTES

on loopback, on 32 cores that other builds were using too (load average 9 to 10), in three alternating runs.

| | Direct | Task |
|---|---|---|
| 8 nodes, 200 B: a round | 124, 583, 528 µs | 685, 723, 419 µs |
| CPU a message | 17.1, 23.5, 19.5 µs | 26.5, 25.3, 24.2 µs |
| 64 nodes, 200 B: a round | 3.1, 2.6, 2.5 ms | 3.3, 3.0, 2.6 ms |
| CPU a message | 15.7, 15.1, 13.7 µs | 18.5, 16.2, 15.3 µs |
| 8 nodes, 1 MB: a round | 8.0, 7.7, 8.3 ms | 9.3, 9.8, 9.7 ms |
| Small calls, 64 at once: CPU each, over all nine runs | 6.7 to 10.9 µs | 1.3 to 3.0 µs |
| Calls a second | 141,000 to 240,000 | 327,000 to 752,000 |

I expected direct writing to win everywhere, and by more. For messages it saves 6 to 35% of the CPU; the wall times among
8 nodes are too noisy to say anything. For calls it *loses*, about fourfold: many calls share one connection, and the task
writes a whole batch of them in one system call. A superstep sends one message to each peer, so it has nothing to batch.

**Chosen:** messages are written directly, and calls and answers go through the task. It is one queue with two ways in
(`crates/io/transport/src/outbox.rs`), and TLS uses the same code. With TLS, one run among 8 nodes cost 22.8 µs a small
message and 1.3 ms a message of 1 MB: within the noise of the runs without.

A message still costs about 15 µs whoever writes it, so the larger gain is in sending fewer of them.

## Order across reconnections

A message stuck in an old connection must not arrive after one from its successor. Each connection names its stream and a
generation in the handshake, the dialler sends nothing until it has been accepted, and accepting a generation silences all
older ones. That costs one round trip for each connection and nothing on the wire for each message. Numbering every message
and sending it again would hide short outages, but the engine has to survive a lost message anyway.
