# After a return to a cold copy, a running feed marked lost calls as read

What this left open is dealt with in [a feed's marks](../feed-marks-with-their-calls.md).

## How it showed

An independent tester (a model) found it, reading the clients' code. 100 of 400 calls never applied.

## Cause

A feed compared the cluster only with its own last round, and so missed the loss of what it had sent since.

## Fix

A feed moves `:last` and `:read` by closing just the ids since its previous step. A cluster that has lost a step is left with a gap, so its mark stays behind, and the feed resumes from there.

## Test

`feeds::remedies`, in the scene `none_is_needed_for_a_return_to_a_cold_copy`.

## Cost

No further request. A copy that has a batch's mark but not the batch, and is put back before the feed's next round, still goes unnoticed.
