# Forgetting a number hid its callers from every rule

**Found by** a tester's script on real processes: a SIM with 10,800 s to one premium number had no row once that number was forgotten.

**Cause.** Only an edge or a flag made a vertex.

**Fix.** Such a caller's activity [keeps it one](../stream-time-from-the-log.md#the-callers-of-a-forgotten-number).

**Test.** `forgetting::whoever_rang_only_a_forgotten_number_keeps_its_row_while_it_has_those_calls`, which failed before the fix.

**Cost.** An activity may begin with a few more bytes, and a program may meet a vertex that has neither an edge nor a flag.
