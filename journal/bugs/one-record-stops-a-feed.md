# One record ended a feed at every start

## How it showed

In `compressed_record_stops_the_feed`, a record of 3,705 bytes that unpacks to 120 MB ended the feed three times of three. So did a record too large for the topic of letters, and
a batch with a flipped bit on the broker's disk ended it too.

## Cause

The library reports a batch that it cannot unpack as an error that names no partition, and the feed took that for a fault that needs a person. A refused letter stopped it on purpose.

## Fix

The feed probes each partition at its place to find the batch, and finds where it ends by a binary search (`feed/src/probe.rs`). It sends a *pointer*, a letter with only the offsets, and goes on.
A record whose letter is refused gets a pointer too. The ids stay open, and trying a pointer again reads the records from their own topic, so a higher limit or a mended disk brings the calls in once.
The reader of letters passes over such batches as well. The script exits 0. With the flipped bit the feed went on, and applied the rest when it was restarted with the bit put back.

Many batches that are each under the limit are [another matter](packed-batches-fill-a-feed.md).

## Test

`feeds::odd_records::no_record_ends_a_feed_and_no_lost_place_goes_untold`, in `batches_that_cannot_be_unpacked_are_set_aside_and_read_later` and `a_record_that_is_too_large_for_a_letter_is_read_from_its_topic`. Both failed without the fix.
`a_damaged_batch_is_set_aside_and_read_once_it_is_mended` flips a bit on the broker's disk. It was written later, and was not run without the fix.

## Cost

Letters have a new header, `tidewater-points-to`. Each such batch holds up all of a feed's partitions while they are probed, and is read again at every start. A pointer is of use only while the
topic of calls keeps its records. The batch's offset is taken from the text of the library's report, and if a later library words that otherwise the test fails.
