# After a reindex, a second equal call was left out

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. Two files shared a call, and one was given `--reindex`. When either grew by an equal call, `--same-calls` exited 0 without it.

## Cause

The new index had the left-out rows too. The guard against that counted a grown file's copies from its new rows, so the second passed for the first.

## Fix

`--reindex` keeps each run that has left rows out and is still whole. If one was really lost, old rows are counted too, and the indexes give a least and a greatest count of each call. A copy below the least is left out, one above the greatest goes in, and one between is refused, with `--anyway` as the way on.

## Test

`whole_imports::a_second_equal_call_goes_in_after_a_reindex_or_is_refused_if_the_index_was_lost`, in `api`, fails on the earlier binary.
