# A program that never returns, or overflows its stack, stopped all results

**Found by** the project's own records.

**How it showed.** Results stood still, or workers aborted in every epoch, until an operator switched the program off. A panic in its `Drop` or `PartialEq` aborted them too.

**Cause.** Only panics in its own methods were blamed on it.

**Fix.** The computing thread notes which program it is in, and sets a flag as each vertex begins. A watchdog that finds the flag unset for 30 s of its own running reports the program, waits for the next epoch, and ends the process. So a slow program is left alone, as is a frozen worker.
A handler for faults at the stack's end parks the thread, and the watchdog does the same. A panic in `Drop` is caught, and [`PartialEq` is no longer called](floats-are-compared-by-value.md).

A limit on a superstep's time was not tried, since it would switch off a sound score on a slow machine. A program that hangs while it is being made, or allocates without end, still needs an operator.

**Test.** The three tests `a_program_that_…_is_switched_off_unaided`.

**Cost.** One load and a branch for each vertex that is computed.
