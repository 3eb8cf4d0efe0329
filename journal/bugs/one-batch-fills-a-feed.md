# A feed's memory has no hard limit

## How it showed

It was found by reading. In `one_batch_fills_a_feed`, one batch of about 400 kB of gzip takes the feed past 300 MiB.

## Cause

Kafka's library unpacks a batch whole before the feed sees any of it, and a broker limits only its packed size.

## What was tried

[Smaller fetches](packed-batches-fill-a-feed.md) bound it to about one batch, and nothing more was built. A limit on the process would only end the feed at the same batch after every start.
The library's source was read for a setting or a hook. Only its zstd heeds `receive.message.max.bytes`. Its gzip measures a batch and then takes that much, with no limit. Ours could be linked in place of that one
private function, but it would rest on a signature that nobody promises, and would leave the other codecs as they are, so that was not built. A cure needs a client that unpacks as it goes. The topic's `max.message.bytes` bounds the harm, to about a thousand times that for gzip.

## Test

The script exits 1, and its control 0.

## Cost

None.
