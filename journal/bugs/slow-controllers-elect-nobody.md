# Kafka's controllers elected nobody while all their disks were slow

## How it showed

In an independent check the machine's disk stalled, and no write or read without a floor was served for 21 s. The controllers held eight elections in 15 s, and none had a winner.
With each of their syncs made to take 0.2 or 0.7 s and a broker killed, nothing was written for a minute. Three clusters kept no leader at syncs of 45 to 140 ms, with no fault at all.

## Cause

A controller does nothing else while it syncs. That had three effects.

1. **Idle records took all of its time.** A trace of the leader showed three syncs for each append, without a gap: the segment and its two indexes. At 0.7 s they outlast the 2 s between idle records, so the followers' fetches starved. In zones those records come every 150 ms, so 50 ms is enough.
2. **The watchers deposed a leader that was syncing,** after 200 ms of silence, just when a broker needed fencing.
3. **A vote takes six syncs in a row,** and each limit ran out first.

## Fix

1. Idle records come every 5 s. A controller in a zone that keeps finding no leader and syncs of over 30 ms starts again with that interval too.
2. A watcher times a sync of its own disk, and calls no election until the silence has lasted sixteen of those.
3. Controllers allow 8 s for a fetch, 4 s for an election and 5 s for a request. The watchers call an election after 2 s of silence, which each false alarm doubles, or at once if a broker needs fencing, so quick disks do not wait for these limits.

## What else was tried

Longer limits alone, up to 10 s for all three, had failed before, since the first cause was not known. Each row is one run on a crowded machine, with the time until writes resumed after a broker was killed.

| Sync, s | Fetch, election and request limits, s | Also | Resumed after, s |
|---|---|---|---|
| 0.2 | 1, 2, 2 | The active controller is killed too | Over 60 |
| 0.2 | 2, 2, 2 | The same | 21 |
| 0.2 | 5, 2, 2 | The same, and watchers wait for eight syncs | 14 |
| 0.7 | 6, 5, 5 | | Over 60 |
| 0.7 | 12, 2, 10 | Watchers wait for eight syncs | Over 60 |
| 0.7 | 8, 4, 5 | Watchers wait for eight or sixteen | 41, and twice over 60 |
| 0.7 | 8, 4, 5 | And idle records every 5 s | 32 |
| 0.2 | 8, 4, 5 | In zones, with idle records every 150 ms | Over 40 |
| 0.2 | 8, 4, 5 | In zones, with idle records every 5 s | 3 |

The first fix stalled a failover for 14 to 16 s, as an independent tester (a model) showed. Each watcher called an election once. The first was refused by a controller that still followed, and the second for a log that was a record short.
Kafka ignores a further call, unless that names more listeners of the leader than it knows. So watchers now call again every half second, with one more listener each time. Controllers in zones also keep the election's limit
of 0.5 s until their disks prove slow. The tester's scene then stalled for 1.4, 1.6 and 2.1 s, against 1.5, 1.2 and 2.4 s in the tester's run of `f19da5bc`. Without zones it was 2.5, 1.5 and 1.8 s.

## Test

The two tests in `disks::fencing` whose names begin with `controllers_`, at 0.2 s, and a unit test in `silence.rs`. No test of real controllers covers the repeated call.

## Cost

- Without zones, Kafka's first election comes 4 to 8 s after a start, and a split vote takes as long to settle. Both took 0.5 to 1 s.
- An active controller that is cut off from the others steps down after 12 s, where it took 1.5 s.
- A controller that restarts waits up to 5 s for its turn, where it was 2 s.
- A zone's failover is slower once its controllers have given up their frequent records, until their `kafka node` is restarted.
