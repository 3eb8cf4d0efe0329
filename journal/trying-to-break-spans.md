# Trying to break spans and exact answers

Each gateway [folds the update log](spans-and-exact-answers.md) into its own copy of the sources. Someone who had not written that looked for ways in which a copy could differ from the leader's, and found three.

## What was wrong

**A record that only the gateway could not read.** It was passed over, on the ground that the cluster would halt at it. But the leader may have it in a checkpoint, be of a later release, or read it once the log has been put back. The gateway then lacked that record's ids and spans for good, and said nothing.
Now it stops at any record that may have held updates, and tries again each second. If supersteps pass that record, it takes the leader's copy, as it does behind a trimmed log. If they halt, writes are refused anyway. It still goes past a stray record, which has no effect in any history.

**A log that had changed.** When the log's reader reported that, the gateway slept for a second and read on from where it had been. A loss that no witness has seen halts nothing, so it kept the ids of records that no longer existed.
Now it reads its last record again first, as the leader does, and starts afresh if that differs. Comparing with the declared running checksum was the other option. It is exact, but says nothing while the workers are down, and that is just when a gateway can be ahead of them.

**Checkpoints that kept no streamed times.** After an upgrade from such a build, a gateway that replayed the log knew those times, and one that took the leader's copy knew none. Which it did was a race. A file of calls that had been streamed was then imported with exit code 0, and counted twice. The changelog mentioned the gap, but the import did not.
Now such a checkpoint counts every second up to its latest call as streamed, unless a file holds it, or nothing but files was ever written. The price is that older history needs `--not-streamed` in those clusters, even if the other writes were only marks. Reading the true times from the log would fail once that is trimmed.
Files' own seconds are left out so that a file can still grow. So a new file that lies wholly within an old file's span is held against files only.

Each has a test that failed before.

## What held

| Tried | Result |
|---|---|
| An outside recorder of clients, on Kafka with a window: two replicas and trimming through 57 faults before these changes, and one replica through 43 faults and 12 repairs after them | No call or mark was lost or doubled, in 71,334 answers that were compared, nor by the rebuilds and restores. Its writers gave `imported=count` and its files `--not-streamed`, so it tried no span |
| `repeats` in those runs, against the ids that each writer had used or closed | All 4,729 acknowledgements were right. No write got 503 for want of an outcome |
| Four writers and an importer that race for the same seconds, with two replicas and trimming, while gateways and workers are killed or frozen 25 times | Of 666 calls and 179 files, just those counted that the answers said, and no second had both suppliers |
| A bulk import of six million rows beside two writers | No write was refused, and the slowest took 81 ms, against 77 ms before spans. The gateway that only followed peaked at 50 MiB, against 38 |
| Upgrades from all three releases, with a file, a stream, and a waiting call where the release had those | Files hold their spans, and old ids are repeats at both gateways |
| A simulated base and its stream, and files without times | The stream begins after the base's span. A file without times was already refused |
| A release's snapshot and case: backed up, given checksums, backed up over that, damaged, backed up again, and restored | The copy with a sound checksum won each time |

The recorder's first verdict was that many promises were broken. It read columns by their place, and exports of `activity` and `recent` now have a column `complete` when a cap is met. No candidate graph then fitted, and it blamed the nearest.
With that column dropped, one finding remained: a mark that was sent 53 ms into a second was dated the second before, by a gateway that had just been made to stutter. A gateway's reading of the workers' clocks lags by the time that their answers took, which explains it. Each answer now gives an interval, a slow one no longer replaces a quick one, and within that interval the gateway's own clock says which second it is.

The tests that the change removed have successors for each harm that can still occur. The one that says "no 503 is allowed" retries, so it shows only that no 503 lasts.

## What remains

- Without a window, one row that is dated years ahead gives its file a span up to then, and every live write gets 409 until it says `imported=count`. No command gives a span up. Clipping spans at the present would let a file and a stream with the same wrong zone count twice without a word.
- A gateway hears of a skip from the control log. One that has missed both the halt and the skip answers from its old copy until it has caught up. This was found by reading, and not seen.
- A gateway never drops the runs of files' indexes, as the leader does once they have left the window.
