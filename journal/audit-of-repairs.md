# The audit of repairs

Repairs in place, overlapping supersteps, floors found by a poll, shared votes and the store proxy each changed what a fault does. So a model that had written none of them repeated part of [the audit](runs/audit.md),
with [the mended check](audit-of-the-witnesses.md) and a development build of `0cb322a2`. The machine had 32 cores and a load of 450 to 1,000. **Nothing was run on a later commit.**

## The runs

No run broke a promise, no node ended by itself, and no judged run was repeated. The logs give the count of repairs: those that a coordinator began, and those that a worker finished.

| Seed | Replicas, workers in each | Faults | Repairs begun, finished | Epochs | Requests | Answers compared, at cutoffs | Longest recovery |
|---|---|---|---|---|---|---|---|
| 4206 | 1, 3 | 46 at random, with a trimmed log | 6, 6 | 7 | 23,500 | 24,805 at 1,795 | 4.9 s |
| 4207 | 2, 3 | 31 at random | None, by design | 12 | 26,827 | 26,824 at 1,735 | 15.9 s |
| 4208 | 1, 4 | 34 at random | 9, 7 | 6 | 30,720 | 29,788 at 2,286 | 19.7 s |
| 4204 | 1, 6 | 47 at random | 13, 8 | 5 | 30,700 | 36,177 at 2,755 | 11.9 s |
| 4202 | 1, 6 | 23 of twelve kinds, to one worker at a time, and a gateway without Kafka | 13, 13 | 1 | 30,026 | 36,863 at 2,915 | 1.7 s |
| 4210 | 1, 3 | 24 to workers, 4 retirements, 2 lost zones, and a crash of everything with the leading broker on an old disk | 9, 9 | 7 | 40,023 | 44,886 at 3,374 | 10.3 s |

**The nodes' disks were in memory.** Seeds 4202, 4203 and 4204 were first started on the machine's disk, and were stopped after two minutes, before any write or fault. A sync took 45 to 140 ms there, and a controller's vote 200 ms.
Each Kafka held over 115 elections and kept no leader. The controllers' timeouts had not changed.

Of twelve lies about the records of 4206 and 4208, the judge caught the first six. The tool that tells them then failed, because the export that it chose had no row to change.

### The copy with zones

Seed 4210 ran on [the copy with shared memory and zones](audit-of-terms-and-fencing.md), which has now had its second reader. Its judge, clients and model are the original's, and it is sound for kills, freezes, disks and retirements.
It is unfit for faults of a worker's network, and so for random faults: all workers have one address, so a cut reaches all of them or none. A lost zone takes only Kafka's nodes. Nothing in it confirms that memory was shared.

## The scenes

| Scenes | Outcome |
|---|---|
| 32 scenes of earlier bugs, chosen for lost data, wrong answers and reads that go back | All held. The rest were not run |
| The adapted `mixed_builds_give_scores_of_neither`, and both of the control log that goes back | Held |
| `one_slow_link_is_kept` and `long_store_fault_evicts_sound_workers`, as `b8781cd1` has them | Held, with real processes |
| The adapted `one_machines_clock_empties_graph` | Not set, nor on `b8781cd1`: its first coordinator waits for the second witness. A copy that starts the second machine 5 s later held, with the same verdict, and has had no second reader |

An earlier attempt at that copy waited for the lone coordinator to take over, which it did not within 60 s. Its log was not kept, so the cause is unknown.

## Tests that changed

Every test that changed between `b8781cd1` and `a2115f19` was read, but not run. Those not listed only gained checks or followed a new name or signature.

| Test | Change | Verdict |
|---|---|---|
| The simulator's earlier scenarios, ageing and fuzzing | Repairs are off | As strict, but **no longer of the default**. Six of 142 scenarios have repairs. Neither ageing nor `nobody-sick` does, so neither would show pieces that leak or a busy worker that is taken for lost |
| Three fault tests of checkpoints, two of the API, one of `bench`, and the console's | Repairs are off | As strict. They need a whole recovery |
| Four fault tests of nodes and full disks | Repairs were off | That left the default untested. `0efcf9eb` turns them on |
| `workers_join_and_are_drained_under_load_with_no_new_epoch` | None | It became weaker, since a repair would hide a worker that was not drained. `0efcf9eb` requires that none happened |
| `slow-link`, `long-patchy-store` | Replace two scripts | They judge more, but no test has a slow link or the store proxy between real processes |
| The planted bugs | Those of slow links, the store proxy and overlapping are new | `cargo xtask mutants` did not list their scenarios. `7ba28c32` adds them |
| `nobody-sick` | Its slow link has 50 ms, and had 200 | Follows the new rule, and `slow-link` judges 200 ms |
| `tagged` | An answer's superstep must also have been logged as complete | Stricter. It passes over the records of terms that a repair had ended, so an answer from one fails |
| `kept` | Looks for the leader's base, and not rank 0's | As strict |
| `settle`, in the scenarios of terms | Waits until every replica has recovered | As strict, but these scenes no longer begin a resize during a recovery |
| The unit test of completions | A superstep completes after the next is declared | As strict. An undeclared superstep and an ended epoch are still refused |
| `late-witness`, `needless-repairs` | Twice the seeds | As strict. Every earlier seed still runs |
| `the_built_in_model_finds_the_rest_of_flagged_rings`, `hubs_are_learned_from`, and the test of a misled second pass | [Their weakening](audit-of-terms-and-fencing.md#tests-that-became-weaker) is undone | Stricter |
| `every_kind_of_reason_states_what_can_be_counted_and_the_points_add_up` | Adds the model of 0.1.0 | Each reason is judged as before, but the built-in model need no longer give every kind |
| A mass caller's score, and `an_activity_keeps_its_layout` | New pinned values | As strict. The model is new, and 0.1.0 stored no activities |
