# What the simulator found

The engine was written in one go and had never run. [The simulator](../docs/simulation.md) was built to show it right or
wrong, and came back with a lopsided answer: **no run has yet shown a wrong, partial or lost result**, in the part that
looked hardest (incremental rounds, hubs, both ends of an edge moving at once) or anywhere else. The bugs were in deciding
*who* should work, and in telling an outage from a loss.

## Bugs

| What went wrong | How it showed | Fix |
|---|---|---|
| Coordinators that could not reach each other took turns to claim epochs for their own sides | Suspected from reading; `split-cluster` failed 187 of 200 seeds, with up to 28 epochs in 48 s in those looked at | `1b82d24`: hear half of the last epoch's workers, or wait 20 s as the active one without a break |
| A worker that died whenever it got work stopped the whole cluster | Likewise; `crash-loop` failed 200 of 200 | `1b82d24`: three epochs in a row, and it is left out for 30 s |
| A worker that had only been down was quarantined when it came back | A storm's trace | `1b82d24` |
| A worker that reached no peer had sound ones left out, at worst until it was alone | `estranged-worker` failed 14 of 200 | `68be015`: it tries other peers, and blames itself |
| With the log trimmed and the store down, a recovery fell back to nothing and reported data as lost | 2 of 1,000 storms | `41f896d`: wait for the store |
| One failed read of an import cost an epoch, and a missing one cost epochs for ever | The storms' counts | `2f3bc9d`: retry, or halt and say why |
| The log could be trimmed while one object was in every kept checkpoint | Reading only: **no seed hit it**, though it could have lost acknowledged updates | `aeed6fa`, with a unit test |
| A worker that thawed in an old epoch reported collected checkpoints and a trimmed log as damage | Storms; the first fix still left 2 in 15,000. `sleeper` then failed 14 of 20 | `8ccb80b`, `9e7508f`: ask the control log first |
| Forged frames, responses and checkpoints caused a 6 GiB allocation, and panics in ten places | Fuzzing with resealed checksums | `3186810`, `a0796f6`, `a777b7d` |

Random storms missed both livelocks, because their faults heal and a livelock then ends. It takes a fault that stays,
which is what the drills are for.

The fuzzer garbles the traffic of a running cluster, so that a forged item is also *used*. Several of the panics came
rounds or supersteps after the bytes had been decoded without complaint. The last turned up once in 1,400 runs on frames,
so rarer ones may remain. A forged checksum can still give a wrong value: peers are trusted.

## Where the checks were wrong

- `steady` first wanted every regular worker back at work. But a spare rightly keeps its place, so it now wants exactly
  as many members as there are regular workers.
- `collected` wants no stray object in an idle cluster, but random moves and checkpoints can keep each other going for
  ever. The traces showed garbage being collected all along. It now pauses migration first, and asserts the same.

## Planted bugs

`cargo xtask mutants` plants each in a scratch copy, and runs no seeds but those of `cargo test`. The first attempt missed
two of the sixteen (the stale frame and the early commit), and caught the forgetful gateway only once in 700 storms. That
brought the `saved` check, faults aimed at recoveries, and the `zombie-epoch` drill. At `a0796f6`:

| Planted bug | Caught in | By these checks, in so many of 100 seeds |
|---|---|---|
| A message goes to a vertex's old owner | calm, from seed 0 | `consistent` 52, `exact` 10, `no panic` 1 |
| A vertex is shipped twice | calm, from seed 0 | `consistent` 78 |
| Seen ids are left out of the checkpoint | lost-machine, from seed 0 | `exact` 17, `once` 25, `whole` 15 |
| A record is acknowledged before it is durable (in the simulator's own gateway) | storm, from seed 0 | `durable` 8 |
| Results are published before all have finished | calm, from seed 0 | `tagged` 9 |
| A stale epoch's declaration is accepted | lost-machine, from seed 0 | `progress` 3 |
| A stale epoch's frame is accepted | storm, from seed 400 | `consistent` 1 |
| A deposed lead publishes | lost-machine, from seed 0 | `tagged` 2 |
| A restarted gateway forgets its floor | zombie-epoch, from seed 0 | `forwards` 72 |
| A home answers from before the reader's superstep | lost-machine, from seed 0 | `forwards` 3 |
| The second copy of results is on the same machine | lost-machine, from seed 0 | `answered` 22 |
| A checkpoint is committed before its bases are saved | calm, from seed 0 | `saved` 55 |
| A checkpoint forgets that a vertex moved | lost-machine, from seed 0 | `consistent` 32 |
| A former hub is not sent its neighbours' values | calm, from seed 0 | `exact` 3 |
| A late call revives an edge that had left the window | calm, from seed 0 | `exact` 13, `once` 35 |
| An export leaves out the item after each page | calm, from seed 0 | `once` 22, `one owner` 1, `whole` 2 |

The stale frame is still caught only by luck. The gateway and the real logs are outside the simulator, so the early
acknowledgement proves that the check works, and nothing about them.
