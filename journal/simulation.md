# What the simulator found

The engine was written in one go and had never run. [The simulator](finer-rules/simulator.md) was built to show it right or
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
| Forged frames, responses and checkpoints caused a 6 GiB allocation, and panics in nine places | Fuzzing with resealed checksums | `3186810`, `a0796f6`, `a777b7d` |

Random storms missed both livelocks, because their faults heal and a livelock then ends. It takes a fault that stays,
which is what the drills are for.

The fuzzer garbles the traffic of a running cluster, so that a forged item is also *used*. Several of the panics came
rounds or supersteps after the bytes had been decoded without complaint. The last turned up once in 1,400 runs on frames,
so rarer ones may remain. A forged checksum can still give a wrong value: peers are trusted.

## Where the checks were wrong

- `steady` first wanted every regular worker back at work. But a spare rightly keeps its place, so it now wants exactly
  as many members as there are regular workers.
- `collected` wants no stray object in an idle cluster, but random moves and checkpoints can keep each other going for
  ever. The traces showed garbage being collected all along. So if moves are random and a first look finds litter, it
  pauses migration and asserts the same. For a while it paused every policy, and before the first look, and random moves came
  in 2 supersteps of 5 instead of 3. A review found that needlessly lax: the tests' seeds pass without either.

## What reading found

The simulated cluster is small and recovers at once, which hid these. Each now has a test.

| What could go wrong | Without the fix | Fix |
|---|---|---|
| A lead that reached everything but the logs stalled the cluster | `stranded-lead` failed 40 of 40 | It falls silent if a peer does reach them. Blaming it would bring it back every 30 s, and would cost epochs when the logs are down for all |
| A wiped control log went unnoticed if listing the store took over 2 s | `slow-listing` failed 11 of 20 | A blank log waits for the listing |
| Ten seconds into a recovery, one failed read gave up the checkpoint, at worst for the whole log | `long-recovery` failed 2 of 40 | Patience counts from the start of the outage |
| A recovery that outlasted a quarantine was cut short to try the suspect again, for ever | Reading only | Quarantines stand still during a recovery |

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

The stale frame was caught only by luck, and after the routes changed, not at all. That brought the `late-frames` drill, which
catches it in 27 seeds of 100. The gateway and the real logs are outside the simulator, so the early
acknowledgement proves that the check works, and nothing about them. The list has since grown to 21, and at `6271ca2` each was caught
in the first hundred seeds of a scenario. The home that answers from too early was caught in only one of them.

## The long campaign

100,000 storms ran, from seed 1,000,000, in four stretches. The engine changed meanwhile:

| Commit | Seeds | Failed |
|---|---|---|
| `a0796f6` | 15,000 | 2 |
| `9e7508f` | 30,000 | 0 |
| `3cdd5e6` | 25,000 | 0 |
| `9802ecc` | 30,000 | 0 |

The two failures (1002867 and 1010146) were the false alarm that `9e7508f` fixed. The first 70,000 reached:

```
      283,071  checkpoint writes retried
      114,825  checkpoints not cached
       21,628  chores put off
    2,142,568  compactions
      204,469  control appends retried
      326,154  epochs
       37,826  epochs given up: a frame was lost
       10,219  epochs given up: a peer was silent
        6,133  epochs given up: cut off
        1,907  epochs given up: superseded
    2,126,266  exports checked
      105,433  failed appends that landed later
       16,867  fallbacks to an older checkpoint
       31,518  fault: broken connections
       18,877  fault: computing stalled
       33,045  fault: crash
       33,146  fault: crash, disk corrupt
       32,886  fault: crash, disk lost
       32,587  fault: crash, disk stale
       37,752  fault: damaged checkpoints
        9,363  fault: dead store
       31,570  fault: delays
       56,453  fault: freeze
        9,430  fault: full disk
        9,439  fault: full memory
        9,452  fault: migration paused or capped
       50,527  fault: partition
       37,850  fault: partition, one way
       18,965  fault: restart on other workers
       18,887  fault: worker added
       19,145  fault: worker retired
       36,853  faults aimed at a recovery
        3,101  hubs demoted
       20,492  hubs offered
        4,299  hubs promoted
       63,259  import reads retried
   55,710,647  moves
   23,844,098  reads checked
    2,522,743  reads refused
    5,914,748  records acknowledged
    2,514,321  records trimmed
       70,000  seeds
   23,547,266  supersteps
    3,471,148  virtual seconds
```
