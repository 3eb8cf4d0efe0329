# A few kilobytes of compressed records could take all a feed's memory

## How it showed

It was found by reading. With 150 records that each unpack to 10 MB, a feed's memory peaked at 1.5 GB. One fetch may have 1 MB of each partition, which is room for thousands of those, and the feed
would meet them again at every start.

## Cause

The library unpacks all the batches of a fetch at once, and the feed then copied up to 10,000 records whatever their size.

## Fix

A feed fetches 16 kB at a time, or one batch if that is larger, and takes records from the library only until they have 32 MB. So does its reader of dead letters.

This is [no hard limit](one-batch-fills-a-feed.md). Each broker's fetch may unpack to 500 MB, and one batch of gzip to a thousand times what the topic allows. The library stops fetching by the size of the waiting records'
values alone, so by our reading large keys or headers can still pile up while the feed waits for the cluster. That was not reproduced.

## Test

`feeds::odd_records::no_record_ends_a_feed_and_no_lost_place_goes_untold`, in `batches_that_unpack_to_much_are_not_all_held_at_once`, which allows 1.2 GB and failed without the fix.

## Cost

A feed reads at most 16 kB or one batch from a broker in each round trip, unless `fetch.max.bytes` is raised. This was not timed.
