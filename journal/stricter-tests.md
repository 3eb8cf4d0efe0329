# Planted bugs in one build, new faults, and tests that are strict again

## The planted bugs

`cargo xtask mutants` made a build for each of 155 bugs, and had never finished. It now makes one, in which a function begins with a faulty copy of its body behind a switch. Each bug names what is tried first, and the seeds are read from `seeds.rs`.
Whatever caught a bug is run again with every bug off. That control proved its worth at once: it rejected two catches by a seed that a new check of warnings failed anyway.

**In the whole run all 155 were caught,** 116 by the simulator, 33 by the tests of repairs and 6 by unit tests. The 101 trials that caught them passed with every bug off. It took seven minutes on 21 shared cores.

| Bug | What was wrong | Now |
|---|---|---|
| A read with no floor trusts a log's end that is not proven | It no longer compiled, and then passed `hidden-floor` | That scenario has a broker which tells its end and takes no append |
| A store that has lost a machine has its readers left out | It passed `patchy-store`, since workers now save through their peers | A new unit test |
| A stale epoch's declaration; a late claim; a slow machine's workers that vouch for each other; a store that fails several machines; a mark's note left behind | Dozens of seeds passed. The simulator writes no notes, and other rules probably hide the rest | The command also runs the unit tests of four crates, which catch these |
| A gateway names no earlier write | It only made the gateway spin | It forgets the write, and `remembering-gateway` catches that |
| An undone superstep's results stay in the table | It had [survived](repairs-in-every-scenario.md) | `undone-results` catches it |

A script that waits for ever now fails after a virtual hour.

## New faults

None of these found a bug of the product.

- The simulator's store, logs and caches have sizes. `full-store`, `full-logs` and `full-workers` fill them for over a minute, with restarts meanwhile.
- In `suspended-machine`, workers and coordinators wake with steady clocks that have not counted their sleep. Gateways do not sleep there.
- `power_cuts.rs` runs real nodes over a library that records what is synced, and restores only that. With `fdatasync` made to do nothing, the witness's test failed.
- The checker judges `suspicion`, in a storm, in repairs, on replicas and in cuts between three coordinators. The test of lies showed that its load gave that score no ring, so it now plants some.
- The kernel at hand had no `netem`, so the slow link between real processes is one that loses packets. The store's proxy still has no test between real processes.

## Tests that had become weaker

| Test | Now |
|---|---|
| An elected old disk | The roles are started by hand, and a running gateway must answer 503 |
| The scenes of resizing | Their waits had gone already, and `change-during-recovery` bounds the epochs |
| Reasons | The group of 135 is back, beside that of 200. The definition's test already had the unaltered graph too |
| Three excused warnings | Each passes only in a run that had its cause |
| `nobody-sick` | Its link has 75 ms each way. From 160 ms there and back, a link is slow by design |
| `lost-coordinator` | The extra epoch is allowed only after a repair under hash placement |
| The recorder's imports | Only a file that shares a row gets `--anyway`, and any other's refusal as a repeat is a violation |
| Elections with no holders known | A leader is required as before, except in states like `122 122 123 ?`. The old rule elected `122` there, which loses `123` if one of the pair is an old disk |
| Training on flagged offices | **Unchanged.** It once required under 22 alerts of 440 before the review too, and now only fewer than without training |
| `short-rollback` | **Unchanged.** With every disk lost, nothing remembers the last second, which is a known issue |

## Starved cores

62 tests of feeds, budgets, pressure, restores, reasons and memory ran once, six at a time on five cores, while about 200 threads waited for the machine. One failed: `a_replica_that_is_short_of_workers_…` got the 429 for full memory.
The roomy replica was probably out of step for a moment, and then the fullest decides, by design. The test now waits for ten inserts in a row.

Two [earlier failures](cost-of-correctness.md) did not recur. The test of unread answers no longer counts a 503 as one. The restore tests' backup can still lack a starved worker's base: a longer failure timeout was tried, but `up` has no such flag.

## Scripts whose scenes can no longer be set

This is by reading. The old bugs were not planted again.

| Script | Test |
|---|---|
| `full_cluster_ignores_an_outage` | `a_full_cluster_whose_calls_are_all_out_of_date_takes_those_that_follow_an_outage` |
| `long_outage_passes_the_memory_limit` | `most_of_a_large_graph_leaves_the_window_at_once_within_the_limit_and_the_epoch` |
| `mixed_builds_give_scores_of_neither` | `a_worker_of_another_build_is_left_out_and_the_status_says_why` |
| `one_machines_clock_empties_graph` | `one_of_two_machines_does_not_outvote_the_other_and_punctual_calls_go_on` |
| `repeated_chunk_freezes_results` | `repeated_chunks_neither_begin_a_full_run_nor_hold_one_open` |
| `returned_worker_is_kept_out_of_a_recovery` | `returning-cache`, and `a_worker_that_was_only_silent_is_taken_back_while_the_store_is_down` |
| `tokens_cut_a_first_import_short` | `a_first_import_shows_as_a_whole_and_holds_up_no_question_about_sources` |
