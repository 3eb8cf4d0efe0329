# A reader could take a deposed Kafka leader's word that records were lost

## How it showed

By reading. A reader that is told for ten seconds that its place is beyond the log's end calls the log untrustworthy, which halts the cluster. Each round of that relied on the library's periodic question about
who leads, which goes to a broker at random. When [those questions became half as frequent](kafka-starves-as-it-starts.md), a round had one chance in place of two, and a slow machine has few rounds.
With the periodic question turned off, a reader that knew only the deposed broker said "the topic tidewater-updates ends at position 675, short of position 1068".

## Cause

The reader never asked by itself. A user could not make up for it, since the new intervals also overrode `topic.metadata.refresh.interval.ms` in the properties file.

## Fix

A reader that is denied asks four times in each round. The user's interval holds again.

## Test

`stale_leader::the_logs_move_on_without_it` now also reads with the periodic question turned off, and `a_users_own_refresh_interval_holds` has the property. Both failed without the fix.

## Cost

Four more questions a second, only while a reader is denied.
