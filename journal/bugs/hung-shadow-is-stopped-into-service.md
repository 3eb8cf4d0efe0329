# A release that hung on a shadow could be put into service

**Found by** an independent tester (a model), reading the watchdog of programs.

**How it showed.** A shadow's program hung, and the shadow halted. Twenty seconds later `shadow stop` was accepted, and the same failure then switched the program off for every replica.

**Cause.** The guard of `shadow stop` goes by the shadow's halt, and a restart of its worker lifts that, since it is the operator's remedy. The watchdog ended the worker by itself, and its supervisor started it again.

**Fix.** A shadow's worker that has lost its computing thread stays, halted, until an operator restarts it or its replica gets another epoch. A hung thread keeps its core meanwhile.
Remembering the failure in the control log was not tried: it needs a rule for forgetting, and a restart is that rule.

**Test.** `a_release_that_hangs_on_a_shadow_stays_halted_until_its_worker_is_restarted`, which failed before the fix.
