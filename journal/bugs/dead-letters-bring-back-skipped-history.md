# A trial's dead letters brought back history that production had skipped

## How it showed

An independent tester (a model) found it, reading the feeds' code. A mistyped feed into another cluster took production from 250 calls to 450.

## Cause

Skipping left the ids open, just as a dead letter does, and a letter named no cluster.

## Fix

A feed closes the ids of whatever an operator has skipped. Letters name their cluster, and a feed applies only those of its own cluster and of the ones that it was restored from. `--recover` takes another's only for records that no source here has read.

## What was tried

At first every skip closed its ids. A second tester (a model) showed that accepting the loss of deleted records then voided their letters, so such a skip leaves them open, unless it comes before the partition's first record.

## Test

`feeds::neighbours`, in the scene `beside_letters_of_the_history_that_it_skips`.

## Cost

History that an earlier release skipped keeps its ids open, since they look like letters. It is safe from letters that name their cluster, but not from those of an earlier release's trial.
