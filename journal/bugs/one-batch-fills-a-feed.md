# A feed's memory has no hard limit

## How it showed

It was found by reading. In `one_batch_fills_a_feed`, one batch of about 400 kB of gzip takes the feed past 300 MiB.

## Cause

Kafka's library unpacks a batch whole before the feed sees any of it, and a broker limits only its packed size.

## What was tried

[Smaller fetches](packed-batches-fill-a-feed.md) bound it to about one batch, and nothing more was built. A limit on the process would only end the feed at the same batch after every start.
The library's source was read for a setting or a hook. Only its zstd heeds `receive.message.max.bytes`. Its gzip measures a batch and then takes that much, with no limit. Ours could be linked in place of that one
private function, but it would rest on a signature that nobody promises, and would leave the other codecs as they are, so that was not built. A cure needs a client that unpacks as it goes. The topic's `max.message.bytes` bounds the harm, to about a thousand times that for gzip.

## Fix

The feed now has that one function, and it keeps to `receive.message.max.bytes`, as zstd does. A larger batch becomes a dead letter, which `--recover` reads under a higher limit. A unit test fails when the library's version changes.
LZ4 and Snappy stay the library's. Their formats unpack to at most about 255 and 21 times the size.

Large keys and headers did pile up: 2,000 records of 1 MiB took a waiting feed to 1.9 and 2.4 GB. A small queue for everyone would have slowed ordinary feeds, and the library does not tell what its queue holds.
So the feed watches what its process takes. Past 384 MiB it begins again from the cluster's place, with consumers that fetch nothing ahead.

## Test

`feeds::large_records::no_producer_fills_a_feeds_memory`, whose three scenes failed without the fix.

## Cost

A batch of gzip over 100 MB is no longer read at once. A feed that has passed the limit is slower until it is restarted. Every Kafka client of the binary unpacks gzip with this function.
