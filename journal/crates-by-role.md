# The engine as six crates

## The problem

`crates/engine` had 37,000 lines and three roles, and 21 of its 40 top-level modules formed one import cycle. Messages were defined beside the code that handled
them, so `protocol.rs` imported from the leader, the publisher and the store, which imported it in turn. Re-exports at the crate's root hid that. The flat layout, repairs,
call fields and queries were all about to change this code at once.

## The options

| Option | What came of it |
|---|---|
| Folders named after the roles, in one crate | Not built. Nothing would stop the next import from closing the cycle again. |
| Six crates, moved by hand in six steps | Not built. Eight lines of work were changing the same files, and each step would have had all of them rebase. |
| Six crates, moved by one script that is replayed | Chosen. It was written against the old code and replayed four times as fixes landed. Each replay needed one to three new lines in its plan, and nobody had to wait for more than five minutes. |

The script resolved every import to its definition, moved items and files by a table, reported each import that pointed up the layers, and then widened visibility only where the
compiler asked. It served once, and is not kept.

| Crate | Lines, with tests |
|---|--:|
| `protocol` | 9,500 |
| `cluster` | 1,700 |
| `compute` | 11,900 |
| `worker` | 7,000 |
| `coordinator` | 4,700 |
| `frontend` | 3,800 |

## What had to change besides places

- About 35 types moved down into `protocol`: results, pins, crossings, checkpoint keys, the voters on the store, and two errors.
- Methods that needed a role on a shared type became functions: `site::join` and its kin, `ensure_on`, `share_of_digests`, and those of `checkpoint::portable`.
- `containment` tells the engine's panics from a program's by the file in which they began. Left alone, its list of crates would have had a broken invariant of the engine's
  switch a sound program off. Its test now panics in another crate than the one that catches it.
- `ControlState` has private fields. The roles' unit tests had forged states by assignment, and now say so through the `assuming_` methods.

## That nothing changed

The simulator's digests were the same before and after the move in all 30 runs that were compared: six seeds each of `storm`, `replicated-storm`, `calm`, `short-rollback` and `lost-replica`.
They were the same in 14 more around the change that gave writes their own `Writer`. The samples of stored records were not touched.

## Wrong guesses

- Turning fields into accessors mechanically was nearly unsafe. The field `acknowledged` had a method of the same name and another type, and only the type checker caught the one use that changed its meaning.
- The memory guard was to go to `compute`. It shares its constants with the gateway's prices, and those are easier to keep right in one file, so all of `memory.rs` is in `protocol`.

## What it costs

- `example_cluster` needs a worker and a coordinator, so it lives in `testkit`, on which the examples and a few tests of the lower crates depend. Cargo allows that for tests, and the product's own graph has no cycle.
- Functions that are neither generic nor small are no longer inlined across these borders. That has not been timed apart from the other changes of that day.
