# How much a feed fetches

2 ms from its broker, `feed calls` read 48,000 calls a second from a partition, and 141,000 beside it. It fetched 16 kB at a time, since Kafka's library unpacks a whole fetch at once and zstd can unpack to 32,768 times its size.
Fetches of 4 MB gave 108,000, because records were parsed, the broker was asked for the topic's id, and the batch was written, all in turn.

| Option | Why not |
|---|---|
| Larger fetches, and the watch on memory every 20 ms | It cannot stop the library within a fetch |
| A low `receive.message.max.bytes`, which bounds each batch | Ordinary large batches would be refused |
| Have the unpacking wait for memory | Nothing of a fetch is handed over until all of it is unpacked |
| **Fetch 256 kB, and unpack zstd ourselves** | Chosen |

Our function looks at the process's memory after each MiB. Past 384 MiB it refuses every batch, with an error that is not the one for a damaged batch, so nothing becomes a dead letter. The feed then begins anew with fetches of 16 kB.
Gzip can unpack 256 kB to 260 MiB, which is half of what zstd could before.

A batch's records are now parsed on up to four threads while the broker is asked. Parsing the next batch during a write was not tried: the feed's place is taken from the library's, which must not be ahead of what is applied.

With the broker 2 ms away and the logs in a folder, in turn and in the tests' build, a partition gave 49,000 and 52,000 calls a second before, and **220,000 and 172,000** after. The target of 250,000 is not shown to be met. The two changes were not timed apart.
