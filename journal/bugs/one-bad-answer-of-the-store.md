# One bad answer of the store halted the cluster, with advice to throw safe rows away

## How it showed

`moment_of_404_halts_a_trimmed_cluster`, `lagging_endpoint_halts_for_good` and `one_bad_download_halts_for_good` each left the cluster halted after the store was well again.

## Cause

A missing bucket counted as a missing object. One endpoint's "not found" outranked another's silence. An object that failed its checksum was never asked for again.

## Fix

A missing bucket is an outage. A read reports an object as missing only if every endpoint has said so. A chunk, a checkpoint's object or a restored segment that seems missing or damaged
is asked for four more times, beginning at each endpoint in turn (`shared_store/doubts.rs`). If the cluster halts all the same, [the halt ends with its cause](halt-outlasts-its-cause.md).

## Test

`a_missing_bucket_is_no_missing_object`, `an_object_is_not_missing_until_every_endpoint_has_said_so` and the simulator's `one_bad_answer_of_the_store_is_not_taken_for_the_truth`. All failed without the fix.

## Cost

An object that is really lost costs 0.4 s and four reads more. While one endpoint is down nothing is known to be missing, so a lost chunk is then waited for.
