# What the fixes to backups, imports, feeds, leaps and the control log cost

`f19da5bc` and the mended build ran in turn, three times each, on an idle machine of 32 cores. Both were built with 16 codegen units. Every run was verified by checksum and sample.

```sh
tidewater bench --log kafka --window 7d --programs suspicion --writers 8 --bulk --verify sampled \
    --workers 20 --subscribers 1000000 --settle 3 --rate 100000 --reads 10000 --duration 10
```

| | `f19da5bc` | Mended |
|---|---|---|
| Freshness p99, ms | 115, 92, 107 | 108, 88, 91 |
| Acknowledgement p99, ms | 47, 44, 53 | 52, 42, 43 |
| Read p99, ms | 5.0, 4.6, 4.8 | 5.1, 4.3, 4.6 |
| Workers' CPU, s | 51.2, 49.4, 48.0 | 48.4, 49.4, 49.3 |
| Gateways' CPU, s | 26.3, 25.5, 25.6 | 25.2, 26.0, 25.1 |
| Bytes an edge | 205, 204, 211 | 216, 218, 212 |

Only memory differs by more than the runs do, by about 4%, for a cause that is not known. Call fields, replicas, scans, feeds and a new client's first read were not timed.

The same again, after the fixes to full disks, elections, membership and checks of memory:

| | `f19da5bc` | Mended |
|---|---|---|
| Freshness p99, ms | 93, 94, 117 | 118, 95, 116 |
| Acknowledgement p99, ms | 44, 43, 46 | 45, 43, 53 |
| Read p99, ms | 5.0, 4.2, 4.4 | 4.9, 4.4, 4.9 |
| Workers' CPU, s | 49.0, 50.9, 46.4 | 51.3, 50.3, 52.8 |
| Gateways' CPU, s | 24.7, 26.0, 24.6 | 25.6, 25.1, 26.2 |
| Bytes an edge | 205, 205, 211 | 212, 214, 213 |

The medians of freshness and of the workers' CPU are now 23% and 5% worse, with ranges that overlap. Three runs cannot tell whether that is real. Marks and orders, which gained a file and a request, were not timed.

The same after the fixes to budgets, witnesses, feeds and the watchdog, at `7ce4df5a`:

| | `f19da5bc` | Mended |
|---|---|---|
| Freshness p50, ms | 52, 56, 57 | 60, 58, 61 |
| Freshness p99, ms | 78, 88, 86 | 110, 88, 99 |
| Acknowledgement p99, ms | 38, 40, 42 | 50, 41, 44 |
| Read p99, ms | 4.2, 4.3, 4.5 | 5.3, 4.9, 3.6 |
| Workers' CPU, s | 46.2, 48.4, 49.3 | 51.1, 50.0, 52.2 |
| Gateways' CPU, s | 24.0, 24.5, 25.3 | 25.7, 25.1, 26.6 |
| Coordinators' CPU, s | 7.1, 7.2, 7.2 | 9.2, 9.1, 9.0 |
| Bytes an edge | 229, 205, 206 | 213, 215, 221 |

**The fixes now have a cost that the runs can tell.** By the medians, freshness is 7% worse at p50 and 15% at p99, and acknowledgements 11% at p99. Workers take 6% more CPU, gateways 5% and coordinators 26%. No profile was taken to say which fix costs what.
Feeds now log the state of the files with each batch, and were not timed.

Checkpoints are now of format 9, and control records and requests of version 16. That version changed several times before any release wrote it, so only the releases' control logs are sure to open.

Availability: a rebuild takes up to 19 s more, `retire` waits up to two minutes for a silent worker that held pins, and a feed stops at a file whose index it cannot use.

## Failures whose causes are only inferred

These were seen once or twice while over 300 threads waited for 32 cores, and passed with less load.

- `brokers_and_a_controller_come_back_with_empty_or_old_disks` did not get 1,500 writes in 180 s. Kafka had leaders and four copies in sync.
- `a_replica_that_is_short_of_workers_stops_says_so_and_refuses_no_writer_until_it_has_them_again` got a 429, probably since the sound replica's probes were late. It now prints the refusal.
- Two tests in `pressure.rs` had their frozen workers killed by `up` before they had logged their chunks.
- The script of [the trim into a partial checkpoint](bugs/log-is-trimmed-into-a-partial-checkpoint.md) showed its loss in two runs of ten. Its set-up then outlasts `trim_after`, so the log is rightly trimmed before the script deletes the only copy. A copy that waited 50 s longer showed just that, and six that found the log whole at the deletion lost nothing.
- `without_the_control_log_every_read_needs_a_floor_and_0_will_do` got another error than the expected refusal, and did not print it. It now asks again, and still fails if any read is answered.
- `feeds_of_alerts_count_while_they_wait_and_while_they_are_unread` never saw its 429. Its probe can take one of the sixteen places while the waiting feeds arrive, so it now waits for those first. An independent tester (a model) read both changes. It found the second as strict, and the first slightly weaker, since that passed over any other error. It now passes over only a client that has given up.

These failed once while about 500 threads waited, and passed with less load.

- Four tests of the API got 503 from a query, an explanation or `verify`, as they do when a worker takes over ten seconds to answer: those of large queries, of budgets of queries, of the largest hubs' reasons, and of a full cluster's window.
- `pins_feeds_and_unread_answers_count_against_their_own_token` had forty answers and no 429. It counts a 503 as an answer.
- `a_damaged_or_partial_backup_is_refused_before_anything_is_written` found no third worker's base in its backup, so one worker was probably out at the time.
- The test of feeds after a skip runs out of patience when five copies share one core.
- A browser test of the console once took four minutes, against a build from before its fixes. Nothing was kept to tell why.
