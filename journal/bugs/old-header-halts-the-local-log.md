# In the local log, a damaged header of a segment that nobody needed halted the next recovery

## How it showed

It was found by reading. The update log of a cluster had three segments, and a checkpoint had all of the first two. One byte of the second's header was inverted, and the workers were killed. The cluster halted until the byte was put back.

By reading, no trim could get past such a segment either, so the log would have grown until its disk was full.

## Cause

A reader finds its segment by a binary search over the headers, and a trim reads them in order. Both gave up at any header that they could not read. [Damage to records](damage-behind-a-checkpoint.md) that nobody needs was already stepped over.

## Fix

Both now step over a segment that cannot be opened. A reader fails only if that segment may hold its record, or is the one that says where a sealed segment with its record ends. A trim deletes it once a later header shows that it has ended.

## Test

`a_damaged_header_stops_only_the_readers_of_its_segment_and_is_trimmed_away`, which failed without the fix. The cluster above now recovers.

## Cost

None.
