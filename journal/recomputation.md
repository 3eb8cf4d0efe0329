# Not recomputing what cannot change

## The problem

With `fraud`, an update cost a worker about 18 µs of computing, against 3 for applying it and 1.5 for publishing. It set
off 29 recomputations, which read 430 ties, and nine in ten of those in the label rounds changed nothing. Fetching ahead
and putting neighbours together had done [what they could](storage.md), so the reads themselves had to go.

## How it was measured

The machine was shared, with a load average of 80 to 300 on 32 cores, and the same binary's CPU time varied by a third from
core to core. So a throwaway program recorded what one of 8 workers receives (3.2M subscribers, seed 4101, placed by the
engine to a cut of 14%), and replayed it to that worker alone. All variants ran *at once on the same core*, on three to six
cores, and their outputs were compared. Ratios then repeat within a few percent. Figures compare only within a row.

## Margins

A program may set a one-byte *margin* with each result. Each change to one neighbour is a *nudge*, with which the program
wears the margin down, and the vertex is recomputed only at 0. The engine never interprets the byte, which is what made this
acceptable after it was first turned down for putting a program's arithmetic into the engine.

- In an election it is the number of votes that could unseat the winner. Votes for the winner add to it.
- In `fraud`'s first round it is the size of the closest tie, since a smaller one has no say.
- In its last round the outcome is two sums, which a nudge amends with no scan at all.

| CPU, µs an update | Before | With margins |
|---|---|---|
| `fraud`, 400 updates a superstep | 16.5 | 10.1 |
| The same, placed by hash | 26.4 | 17.9 |
| `cdlp`, 62 updates a superstep | 97.6 | 45.9 |
| `fraud` with its margins taken out, as a program without them | 19.3 | 18.7 |
| The same, placed by hash | 26.4 | **29.0** |
| `pagerank:4`, which always sweeps | 1,267 | 1,294 |
| A full run of `fraud` on 400,000 vertices, ms | 1,065 | 1,077 |
| Of `cdlp` | 1,490 | **1,557** |

The right column includes the prefetching below. In a real cluster, before outcomes were amended, an update made 31 nudges
and 13 recomputations, which read 145 ties. Margins do not seem to run down: in two runs the second half of 3.2M
updates cost 7% less and 6% more than the first. They take a byte for each vertex and round.

**Wrong guess: a third of the reads would be a third of the time.** It was 70%. The recomputations that were spared were
the cheap ones, whose ties an earlier round had already fetched, or so I suppose; and a nudge misses the cache too.

The price is that a wrong rule gives a wrong answer. `crates/engine/programs/tests/margins.rs` holds each rule to recomputing, and
the simulator's `echo` program amends a sum of hashes, in which any lost or doubled nudge shows. Of seven bugs planted in
the engine's part, 400 calm seeds caught four. The other three took out precautions about hubs: the allowance for a starting
value that an introduction replaces, forgetting a new hub's margins, and giving a hub none. All three are needed, though by no
program that ships. It takes `poll`, which has one round, tallied hubs and amended outcomes, to show it. With random stars alone it
caught them in 2, 5 and 65 seeds of 400. So the `hubs` scenario first leads a star through promotion and demotion, and catches
them in 16, 25 and 52 of 100.

## Two small things

**One value in seven was never prefetched whole.** `fraud`'s are ten packed bytes, and the class is the last, in the next
cache line. Fetching both ends took 12.8 µs to 11.7.

Prefetching also skipped the first and last vertices of a batch, which is most of a small one. Mending that took `cdlp` from
55.0 to 52.0, and did nothing for `fraud` at 400 updates a superstep.

## What lost

| | µs an update | Full run, ms | |
|---|---|---|---|
| All of a vertex's rounds in one cache line | 10.0 → 9.9 | 1,100 → 1,209 | I expected a large gain. In a column, neighbours presumably share lines already |
| A vertex's margins side by side (`476f63f`, until `9357f7a`) | 11.9 → 12.0 | | Columns, like the values, are less code |
| Prefetching into the first cache | 11.7 → 11.7 | | |
| Counting votes as they are gathered | 10.3 → 9.9 | 1,066 → 1,019 | Nothing for `cdlp`, and it needs tables of two sizes |
| Pages of 16 lists instead of 32 | applying: 1.67 → 1.45 | | 1% of an update, for twice the pages |
| Huge pages for blocks of 8 MB or more | 11.0 → 10.4 | 1,214 → 1,309 | Needs an allocator of our own around jemalloc |
| Huge pages everywhere | 10.3 → 8.6, 10.6 → 9.0, 11.0 → 9.5 | 1,089 → 900, 1,099 → 1,126, 1,214 → 1,374 | See below |

Huge pages gain 15% on this Intel machine, where [an AMD one](storage.md) showed nothing. They took about 5% more memory, and
their page faults were slow in two runs of three. They stay off, and `MALLOC_CONF=thp:always` turns them on.

Storing a vertex's values as runs of equal ones was not built. It would put one more dependent read before every value.

## The lead is not the limit

Alone on a core, the lead takes 65 ns to check an update's id and address it, while everyone waits: 6.5% of the time at a
million a second. Decoding the log takes 43 ns on another thread, and each hop to the owners 63. None of it was changed then.
In a real cluster [it took longer](one-machine.md#the-leads-time-and-a-fix-that-made-it-worse).

## What is left

Of the 10 µs, the label rounds take 7, and gathering communities 1.4. No line has over a tenth of the profile. Three in four
of the label rounds' remaining recomputations still change nothing; a margin that also named the runner-up would spare some.
