# `verify` passed while reads gave wrong results

## How it showed

A few bytes are changed in a worker's memory, as a bug or a bad machine would change them.

- `verify_misses_a_wrong_replica`: 20 of 20 reads gave the wrong score, and 9 of 20 runs of `verify` said "exact".
- `full_run_misses_a_wrong_ring_list`: `verify --full-run` passed on a wrong ring list, and replaced it.
- Two more were read in the code. `verify` never looked at the second copies, which answer reads. And with writers at work, `verify --full-run` recomputed everything and only then refused with 409, so that a wrong result was gone unreported.

## Cause

`verify` pinned whichever replica answered first, and exports read only the homes. The digest covered only the homes' rows. The full run took in new records, so it could be compared only if none had come.

## Fix

- Both ways of verifying go through every replica that answers reads. One that gives no pin is named, and the verdict is then not "exact".
- The digest covers the rankings, and is taken of the homes and of the second copies, which must agree.
- A full run that is asked for takes no new records. Each worker takes the digest of the table that it is about to replace, at the same cutoff, so there is always something to compare, and the writers need not stop.
  A worker that finds a difference also logs it, in case the answer is lost.

## Test

In `crates/tidewater/tests/api/verify.rs`: `a_wrong_score_is_found_in_either_replica`, `a_wrong_score_is_found_in_either_copy`, `a_wrong_ring_list_is_found_by_a_full_run` and `a_full_run_finds_a_wrong_score_while_updates_come`.

## Cost

Both take as many times as long as there are replicas, and `verify` waits 30 s or more for one that is down. Requests between nodes have a new format. `POST /v1/pins` takes `check_replica`, and `POST /v1/admin/recompute` has more fields and no 409.
