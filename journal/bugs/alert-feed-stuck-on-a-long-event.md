# A feed of alerts never got past an event that took over 15 seconds to arrive

## How it showed

In `alert_feed_stuck_on_a_long_event`, 110,001 crossings came over a link of 3 Mbit/s. After 80 s it had carried 28 MB, and the topic had no new record.

## Cause

The Rust client's limit on silence was a limit on a whole event, so it hung up and asked for the same one again.

## Fix

The limit is on the time between two pieces of the body. The parser is given whole lines, since it reads an unfinished one anew with each piece. The script now finds all 110,001 records, and the link carries 11 MB.

## Test

`an_event_may_take_longer_than_the_limit_on_silence_while_its_bytes_arrive`, in the client. It failed with the limit put back around the event.

## Cost

None.
