# Switching off a program that fails

## The problem

At `dc3375e`, a panic in any program aborted its worker, and the next epoch met the same data and aborted again. So one index out of bounds in a
user's experiment stopped the fraud score for good. A value that did not fit its column halted the cluster, until someone changed the settings and restarted it.

## Going on without it

| Option | Why not, or why |
|---|---|
| Drop the program within the epoch | Nobody would pause. But an epoch's layout is fixed, and readers, pins and feeds rely on that. Replicas meet the failure at different cutoffs, so their digests would need a part for each program. Never built |
| Mark only the failing vertices' rows | Their neighbours' values would be wrong without saying so. Never built |
| Take it out of the list, in a new epoch | The second program would then answer the reads that name none, with other columns and no warning. Never built |
| **Keep it in the list, marked as off, in a new epoch** | It costs the others one recovery, in every replica at once: as long as after a crash with one replica |

The mark is part of the program's specification, so a switch is a change of the served programs, for which the control log had rules already: one boundary, the end of
every epoch with the old list, and no comparison of digests across it. Switching on is an automatic trial, so a program that fails again costs a shadow two epochs and readers nothing.
The reason is kept beside the list and not in it. Otherwise a second failure with another message would have counted as other programs, and restarted every replica.

Three cases needed rules of their own, in `control/switches.rs`:

- An ordinary change of programs ends the trial. A switch must not, or a release on trial would begin to serve because some other replica had failed.
- A shadow's failure halts only that shadow. If the settings had asked for the trial, it becomes an operator's. An automatic trial is served at once when no
  other replica is at work, and a new model that was known to panic would then have taken the place of a sound one.
- Homes answer from the last superstep throughout a recovery. Those values are exact for their cutoff, but will never be brought up to date, so gateways refuse the program as soon as the control log says that it is off.

A program that is off has no schema, because making it may be what panics. So nobody knows whether it had rings, and a request for rings that names no program is refused if it comes earlier in the list than the one that would answer.

## Whose panic it is

Release builds used to abort on any panic. A hook could have reported the program and then aborted, but that loses the results of every worker that meets the failure, homes and backups alike. So panics unwind now, and a hook
aborts unless the thread is running programs.

A flag that is set around each call into a program would cost two stores in the innermost loops. Instead each call holds a guard that does something only if it is unwound through.
That alone would blame the program for an engine's bug, since a program calls back into the engine to read its neighbours. So a panic that *began* in the sources of `engine` or `graph` is never a program's.
The two assertions by which the engine refuses a program's misuse had to be moved out of that rule's way.

Instructions of one worker under Cachegrind, loading 226,000 edges in batches and then applying 40,000 updates, 200 to a superstep. Two runs of each release build:

| | Aborting (`dc3375e`) | Unwinding, with guards (`d701282`) |
|---|---|---|
| `fraud`, billions | 12.16 and 11.87 | 11.69 and 12.07 |
| `suspicion`, billions | 14.04 and 14.07 | 14.03 and 14.08 |
| The executable's code | 35.8 MB | 41.7 MB |
| CPU of the first build, once, on an overloaded machine | 14.3 minutes | 17.5 minutes |

So it costs nothing at run time, and perhaps a fifth of the build.

## What is not caught

Nothing tells a program that never returns from a slow one: a full run of the full size takes minutes, and a thread cannot be stopped from outside. A limit would switch off
a sound score on the day that a machine is slow. So that is left to an operator, who has `tidewater program off`. The same goes for an overflow of the stack, and for a panic in a hand-written `PartialEq` or `Drop`,
which the engine calls without a guard.

That reasoning was wrong: a slow program finishes vertices, and one that never returns does not. [All of these are now caught](bugs/program-that-never-returns.md).

## What the simulator found

Its new scenarios keep only 20 records behind the control log's snapshot in half their seeds. In 3 seeds of 800, the log was trimmed between a new reader's finding a snapshot and its reading on from there, and the
reader gave up. That race was older, and all but impossible with the million records that a real cluster keeps. A reader now starts again for as long as the trimmed position keeps rising.

Two more seeds showed a stale row, and the test was at fault. Its program began, in the middle of an epoch, to return one oversized row for every vertex. The engine makes a member's old row again to see whether it has
changed, found the two equal, and wrote nothing. A real program cannot do that, since its old row would not have fitted either. The oversized rows now differ wherever the right ones do.
