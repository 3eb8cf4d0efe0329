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

## Booking cores by measurement

That schedule took 28 minutes, and two of four runs failed. Its two timed lanes each sized themselves to the whole machine, and every simulator test started a thread for every core.

I ran each test in a process of its own, on eight cores, under a parent that collected the CPU time of all its descendants.

| Work | Core-minutes | Cores that one test keeps busy |
|---|--:|---|
| The tests' build | 61 | |
| Fault tests | 149 | 1.9, and about 3 for storms and zones |
| `api` and `operations` | 50 | 1.0 on average, and about 2 with Kafka |
| `storage` | 12 | About 3 with Kafka |
| The simulator | Over 100 | All that it is given |

With the release build and the lints that is about 500 core-minutes, so no schedule can take under 16 minutes on 32 cores. The suite is bound by CPU, where I had assumed that it mostly waited.

| Tried | Result |
|---|---|
| All builds, then the timed tests on 21 cores, beside the clients, acceptance and the simulator in turn on 11 | 23.7 minutes. The 11 stood nearly idle for seven, while the clients and acceptance waited on their clocks. One test's timeout cost two of those |
| jemalloc in the simulator | 8% less CPU in `storm`, and 2% in `calm`, in one run each. Not kept |
| Cheaper flags for Kafka's JVMs | They already run without the optimising compiler, and their time is in handling requests |
| **The timed tests start as soon as they are built, on 19 cores. The rest share 13, where the simulator has the lowest priority** | 17.8 minutes from a fresh clone, with the tools installed, in a run that failed two tests. The timed tests end last, 100 s after the rest |

Nextest books each test's cores from `.config/nextest.toml`, and starts the longest kinds first. The S3 server is built beside the tests, since on a fresh machine its build used to run among the timed ones.

**A trap.** In the first run, five frozen nodes of four clusters died in the same 4 ms. That was the second in which the shell that had started the suite in the background ended. Its process group was then orphaned, and the kernel sends SIGHUP to such a group if it has stopped members. Start a background run with `setsid`.

**The move into folders broke one thing that compiled.** The engine tells its own panics from a program's by their source paths. Two tests caught it, and a third now checks those folders.

## Without Kafka

A cluster of five seats keeps about 0.85 cores busy, so a fault test now books one. The simulator runs on all cores in the idle scheduling class, in the place of a low priority on 13.

| One run each, in seconds | Before | After, with 27 failing tests |
|---|--:|--:|
| The tests' build | 287 | 243 |
| Timed tests | 973 | 658, of which the last three minutes were failing tests that waited |
| The simulator, and then the documentation's examples | 961 | 1,024 |
| In all | 1,261 | 1,266 |

So nothing was gained yet. The simulator ended five minutes after the timed tests, with two campaigns at a time, some of which have only ten seeds. The examples then took 70 s more.
Four campaigns now run at once, the longest start first, and the examples follow the acceptance checks. That has not been measured.

## No more work than cores

That schedule took 16 minutes on a quiet host, at a load average of 220. On a host that took a fifth of the time, [a fault test failed twice](bugs/starved-workers-are-given-up.md).

Four campaigns of 32 threads each account for 128 of the 220, and the three builds ran 58 jobs. But the harm came from the bookings. I measured again on four cores, with a parent that collected its descendants' CPU time:

| Tests | Cores that one keeps busy | Booked before | Now |
|---|---|--:|--:|
| 19 of `api`, taken at even steps through the list | 0.3 to 2.1, and 1.2 over all their time | 1 | 1.25 |
| 6 fault tests | 1.1 to 2.5, and 2.5 for the one that failed | 1, or 2 for some | 2.5 |
| The largest test of feeds | 2.0 | 2 | 2.5 |
| The simulator, from one to ten seeds of each scenario | About 175 core-minutes on the model log, of which the three longest tests have 65 | Nothing | Its threads |

The fault tests that booked one core started first, so 19 of them wanted about 40 cores and had 19. The earlier figure of 0.85 was too low for a cluster under the checker's load.

| Option | Verdict |
|---|---|
| Keep the simulator in the idle class, with fewer threads | It keeps every virtual core busy, and a host knows nothing of classes when it takes time |
| Have its threads lock the cores that other stages have left | It would waste least, but needs a protocol between `xtask` and the tests |
| Two slots of one core for every cluster | Two fifths of the timed tests' cores would be idle |
| Fewer threads in each cluster | Workers would have one lane, so the tests would cover less |
| **Each stage has its own cores, and the simulator comes last** | Chosen. By these figures it takes about 22 minutes: 5 to build, 10 for the timed tests, and 7 for the simulator |
