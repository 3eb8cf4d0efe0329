# The time that CI takes

`.ci/run` had grown to about 35 minutes from a fresh clone on 32 cores, against a target of 25. Nearly everything ran in series:

| Stage | Minutes |
|---|---|
| Lint | 1.7 |
| The tests' build | 5.2 |
| The release build, beside the simulator's tests (4.5) | 7.4 |
| Timed tests, beside the fault tests (5.6) | 10.6 |
| Console, Python, open bugs, acceptance | 2, 2, 1, 2.2 |

Each build ends in a few large crates, which leave most cores idle, and the fault tests' lane stood empty for five minutes.

`xtask/src/schedule.rs` now starts the lints, the release build and the tests' build together, and runs the console's and Python's tests in the fault tests' lane. No build runs beside a test with time limits, and no more than two such stages run at once.

Not tried: a cheaper release profile, since the acceptance checks should see the binary that users get; and a third timed lane, since contention could fail tests.
