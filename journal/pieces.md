# Pieces: a second copy of each partition, on other workers

**Superseded by [refills](refills.md).**

## The problem

A lost worker makes every worker reload, and results stand still for 6 s at 5M subscribers. To repair the epoch in place, many survivors must each have a part of the lost partition, exactly as of the last complete superstep.
They cannot supply it themselves, since four edges in five have both ends on one worker and only the caller's end has the times. The store is up to 200 deltas away.

The copy is paid for in calm. With undoing, it may cost a tenth of an engine that takes under 10 µs an update, so the aim was well under 0.5 µs.

## The design

`crates/engine/graph/src/pieces.rs` has the data, and `crates/engine/compute/src/protect/` the protocol.

- **A piece for each holder,** up to 64, on other machines if there are any. Holders are chosen by rendezvous hashing, so among many workers one that leaves costs each owner at most one piece.
- **A byte for each slot says which piece it is in.** Runs of compacted slots go together, and a newcomer joins a neighbour's piece unless that is a fifth above the mean.
- **There is no snapshot.** A vertex that is in no piece is written into a tail whole, at a commit, and from then on its changes are. That one path serves new vertices, migration, imports, recoveries and lost holders. It needs no pinned view and no thread.
  A superstep copies at most 65,536 vertices and edge pairs, and an idle leader runs supersteps until all are copied.
- **Pieces have ids and no owners,** so a neighbour's move costs nothing. Adoption asks the homes.
- **Chunks ride the commit exchange.** A holder keeps them apart until their superstep is complete, so it can give a piece as of that superstep or any later one.
- **Each piece has its share of the partition's running checksums.** The owner checks that the shares add up, which catches an edit that records nothing. A holder checks its share at each fold.
- **Pieces give way to everything else.** If any worker passes 53% of its memory limit, all drop them, so they never keep a plan from being made or an insert from being taken.

## What it costs

`tidewater-replay --subscribers 400000 --workers 20 --program cdlp:rounds=1 20000:40 20000:60`, second stage, with a window of a week and no call fields. These are single runs of the tests' profile on an overloaded machine, where applying took 3.1 µs an update.
With the calls that end, an update makes about four records of 13 bytes.

| | Comparison sort | Radix sort by a short hash |
|---|--:|--:|
| Sending and receiving, µs an update | 0.10 | 0.10 |
| Folding, in the background | 0.47 | 0.35 |
| Bytes sent an update, over a route with two legs | 85 | 85 |
| Bytes held an edge | 18.8 | 19.3 |

Recording is part of applying, and could not be told from the noise: between 0 and 0.6 µs in runs that were not alternated. With 1,000 updates in a superstep, sending took 0.97 µs an update, though that includes an exchange which a worker does not add.
The first copy takes about 80 ns an edge pair, or 5 ms a superstep.

**So the aim is missed: it costs 0.45 µs before recording, and about a quarter more memory than a worker had.** No benchmark of freshness has been run.

## What else was considered

Only the two sorts were built. The rest is arithmetic on those figures.

| Option | Why not |
|---|---|
| Replay tails into a `Graph` at the holder | It costs about what applying does, and a second partition's memory |
| Never fold: the owner copies a piece again when its tail is long | About 160 ns a record on the superstep's own thread, against 90 in the background, and twice the bytes. Nothing would check the tails |
| Choose a piece by the hash of the id | No byte for each slot, and even sizes. But adoption would cut nearly every edge of the lost share, and need a mirror for each |
| The journal's own entries as the tail | They have two places, two whole ids and eight counts each. Marks, activities' patches and large pairs do keep their encodings |
| The base's encoding for a folded piece | Half the bytes, as it has slots and keeps an inner edge once. But a fold would need an index of ids, and a random access for each record |

## What might close the gap

- Keep pieces in the worker's cache on disk. Memory would not count, and tails could grow to several times their pieces, which spreads the pass over the piece more thinly.
- Send one record for an edge whose ends are in one piece. That could save up to 40% of the records and of the held bytes.
- Let holders end calls themselves, from stream time. That halves the records under a window.

## Undoing, and changes of holders

[A repair](repairs.md) may come when only some holders have a superstep's chunks. Restarting the others' pieces would leave every survivor unprotected. So holders drop those chunks, and the owner puts their records
back in front of its next ones. Undoing goes through the ordinary edits, which then correct the piece.

At first any change in the number of holders restarted all of a worker's pieces. Now a lost holder's vertices are copied into the other pieces, and a new holder's piece is filled by moves that keep the copy complete.
