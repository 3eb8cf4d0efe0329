# Kafka's controllers elect nobody while all their disks are slow

## How it showed

In an independent check the machine's disk stalled, and no write or read without a floor was served for 21 s. The controllers held eight elections in 15 s, and none had a winner.
`slow_controllers_elect_nobody` makes each of their syncs take 0.7 s and kills a broker. Nothing is written for the minute that it watches. Four seconds after the disks are quick again, all is well, and nothing is lost.

## Cause

A controller syncs its state several times in an election, and does nothing else meanwhile. Each time limit runs out before the vote is in.

## What was tried

Four sets of longer limits, given as `controller.quorum.fetch.timeout.ms`, `election.timeout.ms` and `request.timeout.ms`: 2000, 1000 and 2000; 2000 for all; 1000, 3000 and 700; and 3000, 3000 and 2000.
The cluster stood still with each. So it did with the fetch limit left at 1000, and 10000 for the election's limit, its backoff and requests. A new follower starts its fetch timer before it syncs its state and that file's folder,
so the timer has run out before it first fetches, whatever the other limits are. Fetch limits over 3000 were not tried. They would lengthen the pause after every loss of a machine that has a controller and a broker, and a slower disk would defeat them too.

With 10000 for all three, and longer limits for the brokers' sessions and sockets too, writes still did not resume within the minute.

Syncs of 0.2 s stop the cluster as well, and syncs of 0.1 s do not. At 0.2 s, 2000 for the election's limit and for requests was enough, in one run. The guide gives that as advice. It is not the default,
since every split vote on sound disks would take up to four times as long.

## Test

The script, which is expected to fail.

## Cost

None, since nothing was changed.
