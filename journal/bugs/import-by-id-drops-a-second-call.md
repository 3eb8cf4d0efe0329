# One call without an id excused two records with ids

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. After a file without `--id` and an overlapping one with it, a third with two calls of one pair in one second exited 0 without the second.

## Cause

Nothing remembered that a call without an id had been matched with an id, so it could be matched again.

## Fix

The index of a file with ids now has the calls of its left-out rows too, with the reason in the two lowest bits of their keys. A new id is matched only with a call that no mark has used up. Earlier indexes have no marks, so there a match is inferred when a row repeats an id that has no call in the index.
Inferring alone would have missed a third file that has only the second call, as it still does after an earlier release's import. A tree of its own for the marks would have changed the logged record.

## Test

`whole_imports::a_call_that_came_without_an_id_stands_for_just_one_id`, in `api`, holds random imports against a model, and fails on the earlier binary.

## Cost

Calls of one second are told apart by 94 bits, not 96. The layout of the index is unchanged.
