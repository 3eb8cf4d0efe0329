# The rounds on lanes

## The problem

Computing was more than half of what an update cost the paged core: 11.8 of 18.9 µs in the replay, with fields. A prototype had shown half of that or less for `suspicion` alone, with five rounds built in, on one worker.
It had no mirrors, no moves, no totals and no seals on values. The new core has to run any program, several at once, with the paged core's rows bit for bit.

All times below are from a machine of 32 cores with a load of 30 to 50, in the profile `fast`, and single runs. Trust the ratios and the instructions.

## What was built

A round has three phases around its exchange: compute and send, store, and use up margins. `lanes/rounds/fixed/mod.rs` has them. These were the choices.

| Question | Options | Choice |
|---|---|---|
| Where margins live | In the head, as in the prototype; or in a record of the program's own | **A record,** with the outcome and a CRC: 32 bytes for both scores. A head has room for one program of six rounds. It also could not be written while other lanes read it, so the prototype posted each margin to itself. The record costs one more line for each computation, and 32 bytes for each mirror. |
| Where digests live | In front of the activity; or in a table of the program's | **A table.** The store then knows no program, and several can have digests. |
| What a new mirror holds | Zeros, with its backfill as a second change; or the backfill first | **The backfill first.** Edits use up margins after the exchange of round 0, and not before it. Zeros would have used up `fraud`'s margins twice for each new cut tie, and shown programs values that no vertex ever had. For the same reason a created neighbour comes in each round as a tie that arrives. |
| The bit for zeros with several programs | One bit for all; or one program's | **The first program that has few values.** Others look up every neighbour. |
| Values that look alike | | A change to or from zero is always told. Otherwise a backfill could make a mirror loud without its readers' bits.  |
| The seal on values | A CRC for a row; or for each value | **Each value.** A neighbour is read for one round, and checking a whole row would make a program of many rounds quadratic. It costs `fraud` 24 bytes a slot. |
| Exchanges | | The differences of common neighbours, the answers about handsets and the backfills of former hubs share one exchange after round 0. The paged core makes up to three. |
| Converging programs and triangles | Port them to lanes; or a view by slots | **A view,** `rounds/view.rs`, which both cores implement. They run on one thread, and their code is written once. |

Groups, handsets and tallies go by ids, so each lane has an instance of the paged core's types, for the keys that hash to it.

## What it came to

µs of computing an update, at 5,000 updates a superstep, and for an edge in a full run. Every pair had the same digest.

| Program | Subscribers, workers | Paged | Lanes | Full run, paged | Full run, lanes |
|---|---|--:|--:|--:|--:|
| `suspicion`, with fields | 1M, 1 | 11.8 | 5.9 | 1.03 | 0.75 |
| `fraud` | 1M, 1 | 13.8 | 8.8 | 0.43 | 0.35 |
| `fraud` | 0.5M, 4 | 13.4 | 10.0 | 0.42 | **0.55** |
| `cdlp` | 0.5M, 4 | 23.2 | 19.3 | 0.61 | 0.73 |
| `wcc` | 0.5M, 4 | 1.42 | 1.50 | 0.64 | 0.61 |

The paged core's full run follows a compaction, of 0.24 to 0.40 µs an edge, which lanes do not make. Dense programs take more memory on lanes, since their values are not packed: 91 bytes an edge against 68 for `fraud` on four workers, and 108 against 77 for `cdlp`.

At 4M subscribers `suspicion` computed for 7.6 µs on one worker and 7.9 on four, so **mirrors cost little:** 0.9 of them a vertex, at a cut of 0.14.

## Each lever

The study measured digests, the bit for zeros and quiet neighbours in its prototype. They were not measured again one by one.

| Lever | Gain |
|---|---|
| Using up all rounds' margins in one loop, with a copy of it for two rows of zeros | Not seen apart: the build changed with it, and an update went from 55,700 instructions in all to 55,300 |
| Shared handsets by a hash, their users' pages edited in place, each loud neighbour resolved once, and an unrolled CRC | 55,300 to 53,300, with some of the applier's changes |
| Small values in a summary of eight bytes, in place of a row; a full run's value sent only if it differs from the round before; a full run's intersections reading only neighbours | **No gain was shown.** Computing took 22,600 instructions against 22,300, and the times are hidden by the change below |

An update with fields now takes 43,800 instructions in all on one worker and 51,500 on four, where the targets were 37,000 and 45,000. Functions of the rounds and the program have 22,600 and 23,600 of those, where the target was 19,000. That includes the digests, at about 4,200, and leaves out library code that is not inlined.

**The table above is of an earlier build, and the last one is slower in the replay.** Side by side on one core, at 0.4M subscribers on four workers, `fraud` went from 9.1 to 13.0 µs of computing, where the paged core takes 11.8, and `suspicion` from 4.6 to 5.9. On one worker of 0.7M, `fraud` went from 7.2 to 9.7.
The likely cause is that regions under 16 MiB no longer ask for huge pages: 18 MB of the process were on them, against 154 MB before. The two builds differ in the last three levers too, and the causes were not separated.

## Where the time goes

At 4M subscribers, a fifth of an update's CPU is the program: its features, trees and digest. The loop around it is 15%, and half of that is spent waiting to issue prefetches, at about 15 lines a computation.
Counting common neighbours is a third of a full run, since each triangle is found from all three sides. The paged core directs its pairs and finds each once. That was not ported: loading an import takes six times as long as its full run.

Not built: sending only an id when a value changes to that of the round before. The paged core does, so a dense program sends more bytes on lanes.

## How it is tested

`lanes/rounds/tests/` draws histories on 1 to 5 workers of 1 to 5 lanes, with moves, windows, hubs that come and go, and both limits for triangles. Its probe hashes all that a program can see, and every superstep is held against a plain run. 1,000 seeds passed.
Of 20 planted bugs they caught 17. Random moves leave a mirror of every large vertex on every worker, so the other three needed a history written by hand.

They missed two real bugs, both in the view by slots. The simulator found that a vertex which came and went within one superstep passed for vanished, since the two cores meant different things by *created*. So a stale history made a program wrong about having converged.
The test kit found that in round 0 a mirror still lists the vertices whose ties with it have gone, and a converging program then published a row for a vertex that had vanished.
