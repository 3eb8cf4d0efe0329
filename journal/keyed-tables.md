# Keeping chosen numbers from colliding

Every table hashed ids with SplitMix64, which the scoring rules publish and which can be inverted. Whoever can choose a caller id could
therefore choose numbers that fall in one stretch of a table: 30,000 calls among such numbers took 19 s to show, against 0.1 s, and
every later recovery paid again. The audits missed it because their numbers came from a generator that meant no harm.

## Where the key comes from

| Option | |
|---|---|
| A key from the epoch, passed to every table | Pure, but it would have to reach every `Map`, including those in users' programs, the reference and `verify`, and a forgotten one would not show |
| A key that each process draws when it first makes a table | Safe by default, but it puts unseeded randomness in the core |
| A key that the binary sets once, and that each table copies when it is made | Chosen. The simulator sets none, and so replays exactly |

Every process of a real cluster now has a different key, so each test that compares one with the reference also shows that results do
not depend on it. Checkpoints hold no buckets, and are indexed anew when they are loaded.

## Which hash

It is the same function, of the id and the key combined by exclusive or. It is not cryptographic, and is meant to stop someone who cannot see
the tables. SipHash was not tried. Nanoseconds for a lookup in `IdIndex` with prefetching, as the best and the median of 101 alternating passes, in
each of two runs on a very busy machine:

| Ids | Published | Keyed |
|--:|---|---|
| 10,000 | 31.5 / 36.9 and 31.5 / 34.6 | 31.6 / 36.3 and 31.7 / 36.0 |
| 700,000 | 30.4 / 44.0 and 30.7 / 33.4 | 30.5 / 46.6 and 30.7 / 33.7 |
| 5,000,000 | 60.6 / 75.8 and 60.0 / 67.5 | 59.0 / 72.0 and 60.6 / 66.7 |

The 30,000 calls now show in 0.2 s, as others do.

## Homes

Numbers that share a home would give one worker all their routing and results, and at first their edges too, so that the cluster was
full when that worker was. All nodes must agree on homes, so this key is the cluster's: the first epoch draws it and the others inherit it. A new
one for each epoch would leave vertices that were placed by hash away from their homes. An export names each vertex's worker, so
someone who may both write and export can still find numbers that share one, by trying them.

## What is bounded instead

- Up to 128 votes are counted in a table of 256 bytes. Keys that all collide take 64 probes each on average, and no more.
- Communities are named after the member whose published hash is least. That is the score's definition, and the rounds are fixed in number.
- A hub's tally is scanned when its leading label loses votes, at most once in each round.
- Sources and rankings are kept in ordered trees, and placement's tables are indexed by slot or by worker. The gateway's maps are the
  standard library's, which are keyed already.
