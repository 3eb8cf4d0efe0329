# Tests fail in numbers when their clusters share a slow disk

**Found by** CI, in a run in which fourteen tests of the API and some fault tests failed within five minutes.

**How it showed.** New clusters had no superstep after 180 s, and Kafka's controllers had no leader for minutes.

**Cause.** About fifty clusters run side by side, and all their logs, witnesses, stores and brokers sync to one disk. The folders that the run left behind show syncs of 0.7 to 1.6 s in a controller's log, and 4 s between two files of a starting cluster. The logs of most failed tests were not kept, so that all had this cause is inferred from their times.

A first guess was that slow syncs make a start go round in circles. They do not. With every sync slowed by a preloaded library, `up --workers 4` served its first status after 16 s at 0.3 s a sync, 38 s at 0.7 and 83 s at 1.5, and then took a write. So a start is about 55 syncs in a row, which passes the tests' patience at 3.3 s each. That the controllers elected nobody is [a bug of its own](slow-controllers-elect-nobody.md).

**Fix.** `cargo xtask test` gives the stages that run side by side a temporary folder in memory, where a machine has room. No test's limit, workload or seed changed. Those tests kill processes and never the machine, so they could not see a missing sync before either. The acceptance checks and the known issues' scripts run alone, and stay on the disk.

That was not enough. With the disk out of the way, 32 fault tests and 32 others at once overloaded the processors, and `brokers_and_a_controller_come_back_with_empty_or_old_disks` got 1,213 batches in 260 s, with no wrong answer. A timed test is now given two cores, and a fault test three. An independent tester (a model) who read the first change found no assertion weaker, but notes that a kill now seldom lands between a write and its sync.

**Test.** None shows it, since it needs a disk that is overloaded.
