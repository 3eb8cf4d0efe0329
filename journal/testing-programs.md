# A test that a program's author can call

## The problem

A user's program had no reference. `verify` left it out, `run` refused it, and a false margin gave wrong results with no error. The shipped programs have references
written by hand, and the simulator, and a user has neither.

## The plain run

Any program can be run through its own trait, by a loop that computes every vertex in every round and calls none of its shortcuts. That checks the engine and the shortcuts, and not the program's idea of the problem.
So shipped programs keep their independent references in `run` and `verify`. They are told apart by their Rust type and not by name, since a user may well have a `wcc` of their own.

## The engine's side

| Option | Why not, or why |
|---|---|
| A second incremental loop, small enough to read | It would test itself and not the engine |
| A whole cluster in memory | The leader decides where supersteps end and when vertices may move, so a history could not be repeated with one step left out |
| **The real shards, computation, migration and publishing, under a script** | `rehearsal.rs` is a hundred lines. It has no checkpoints or compaction, which no program can affect, and a full run stands for a recovery |

Its first finding was its own: it let through a call from a number to itself, which a leader drops.

Shrinking is written by hand, as removing stretches of steps and then making weights, crowds and ids smaller. The kit is part of the one crate that a user depends on, and `proptest` would have been in every binary's build.
A smaller history is taken only if it fails in the same way. A finding is then tried once more from scratch, which tells a false shortcut from any other mistake.

## What it finds

Fifteen mistakes are planted in two programs, in `crates/engine/testkit/tests/mistakes.rs`. All are found by the eighth history. A history has about 40 steps, and after shrinking 1 to 4 at the median and 8 at most.

| Mistake | Histories of 400 that show it |
|---|---|
| A margin that is one too large | 162 |
| A margin that ignores lost votes | 211 |
| An outcome that is never brought up to date | 165 |
| `distinguishes` ignores repeated calls, or a change of direction | 125, 136 |
| `stands` through the loss of the best neighbour | 195 |
| Ties settled by the order of neighbours; only the first neighbour read | 278, 333 |
| State of its own; random numbers | 394, 397 |
| A column too narrow for an id | 95 |
| An overflow of heavy weights; a division by a degree of zero | 22, 166 |
| Values that chase each other round a cycle | 268 |
| Reading the neighbours of a hub that is declared as tallied | 14 |

The 400 take about half a second for a small program.

**A wrong guess.** When a sixth of a worker's vertices change, the engine recomputes all of them and uses no margins. We expected tiny graphs never to reach a shortcut, and first gave most histories 240 idle vertices.
They made little difference: 168 histories against 160 for the margin that is too large, and 249 against 157 at most among the shortcuts. A superstep of one or two changes often alters no value in the first round, and then margins are used. The idle vertices were dropped before the first commit.

**A miss in the advice.** State that is kept in the program itself starts afresh with each plain run, so two plain runs agree, and only the engine's differs. The advice for that case now names it.
