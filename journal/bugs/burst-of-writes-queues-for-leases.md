# With tokens and a slow control log, a burst of writes waited for one renewal after another

## How it showed

It was found by reading [the fix that gave leases a reach](paused-gateway-passes-a-handover.md), and reproduced on a made-up clock. With a control log that takes a second for each append, and no superstep, the last of 500 writes
that were logged together waited 12 s. A gateway gives up after 4 s, so most would have had 503, though they were applied. Nothing was lost.

A second flaw showed in a test beside it. After a lease that reached to position 100,000 of a log that was empty, a handover logged 100,000 empty records, all at once. A gateway that was left running while
the logs were made anew might log such a lease. That was not tried on a real cluster.

## Cause

A write told its position only once it had the lease's lock. So each renewal reached 32 records past the write at the head of the queue, and knew nothing of those behind it. The span grew with the rate, but a slow log kept the rate low.

A handover believed the furthest lease, however far that was.

## Fix

A write tells its position before it waits, so the first renewal that begins after that covers it.

No sound lease reaches more than 4,096 records past the log's end, so a handover logs at most that many. To match, a gateway counts on no lease for more than 4,096 records past what it knew at its own last renewal.

## Test

`a_burst_of_writes_shares_its_renewals_however_slow_the_control_log_is` and `a_lease_on_another_update_log_neither_floods_this_one_nor_lets_a_late_write_through` both failed without the fix.

## Cost

Where the log grows by over 4,096 records between a gateway's renewals, it renews by itself, and no longer gains from another gateway's lease.
