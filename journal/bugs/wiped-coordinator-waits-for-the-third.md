# Writes pause with two of three coordinators up, if one of those has lost its disk

Admitted in [the project's own records](../anchors.md#what-pauses-now-that-did-not), and checked again by a developer (a model), reading the rule and its test.

## Cause

The coordinator that lost its disk and the one that is down may have been the majority for a write. The remaining one cannot tell whether the log still has that write.

## Why it stays

Any rule that lets the two go on would let a log that has lost an acknowledged write pass for whole. The store's anchors are a second behind, so they cannot settle it. Starting the third ends the wait, even on an empty disk.

A lone coordinator of two that once did not take over [did so in four repeats](../repairs-in-every-scenario.md#a-lone-coordinator-of-two), and was not tried again.

## Test

`witnesses_that_have_lost_their_disks_do_not_speak_for_each_other` requires the wait, so no test expects otherwise.
