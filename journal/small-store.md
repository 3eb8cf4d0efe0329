# A small store

## The problem

Each replica wrote a base every 200 deltas, which is ten minutes, and kept three. The log was trimmed an hour behind the oldest of them. At 400M subscribers that was *estimated* at 145 GB of bases every ten minutes with two copies, and 435 GB kept.

## How often

The plan was a base every hour, on a study's figure of 20 bytes an update for deltas. With call fields they measured over five times that.

| 600,000 subscribers with fields, on two workers of one thread; one run on a busy machine | Stored | To load |
|---|--:|--:|
| A base | 11.5 bytes an edge | 0.37 µs an edge, and 0.25 to check and index it |
| Deltas | 110 bytes an update | 2.8 to 5.1 µs an update |

So deltas cost as much as their base, to store or to load, after one update for every ten edges. At the full size and 200,000 updates a second, that is under half an hour. The rest is *estimated* from these, for one replica and a share of 3.6M subscribers on one thread.

| A base every | Written, MB/s | The longest load of a share, s |
|---|--:|--:|
| 10 minutes, as before | 85 | 23 |
| **Time that its deltas outgrow it: 20 to 27 minutes** | 45 to 55 | 28 to 31 |
| Hour | 33 | 45 |

A refill should be over in 45 s, so hourly bases lost. The rule by bytes was there already, and the count of deltas hid it. That count now grows with the base, from 200 below 32 MiB a worker to 1,200 from 96 MiB, so a large graph under a light stream has a base every hour.
It was not raised in the settings: their checksum tells whether an operator has edited a coordinator's, and a new default would pass for an edit.

## How many

The log may be trimmed only behind checkpoints that can lose any one object. A checkpoint goes on growing while the next base is saved, so neighbours share deltas, and it took three to have two that share nothing.

| Option | Why, or why not |
|---|---|
| Trim behind the newest delta | That delta would be the only copy of its updates |
| Write each delta twice | Deltas are now half of what is written |
| Rely on the other replica's | It would not serve a lone replica, and `verify`, backups and disputes all read the log behind a replica's own |
| **Once a base is saved, cut the older checkpoint back to the barrier before it, and drop the third** | Chosen. It takes one record, `Fallback`, since only the leader knows that barrier's cutoff |

`trim_after` now counts from the delta that holds an update, and no longer from the oldest checkpoint. So the two waits overlap: the log reaches back an hour or to the newest base, where it reached back an hour and one or two bases.

## Through a surge

100,000 subscribers with fields had 8,000 updates a second, and four times that for 20 s, with `trim_after` at 10 s. It was one run, sampled every 4 s, and verified. A base was 9.4 MB, so each 3 s of the surge outgrew one.

| Most at any time | In calm | In the surge | Afterwards |
|---|--:|--:|--:|
| Bases in the store | 3 | 3 | 2 |
| Deltas, MB | 25 | 50 | 9 |
| A coordinator's disk, MB | 34 | 75 | 23 |

Nothing was measured at a size where the count of deltas decides.
