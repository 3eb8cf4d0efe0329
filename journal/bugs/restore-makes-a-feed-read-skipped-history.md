# After a restore, a feed read the history that it had been told to skip

What this left open is dealt with in [a feed's marks](../feed-marks-with-their-calls.md).

## How it showed

An independent tester (a model) found it, reading the feeds' code. A backup from between an import and the closing of `:read` gave 450 calls for 250.

## Cause

The closing was only in the cluster's log.

## Fix

The group's notes say how far each partition was skipped. At its first start under a cluster's identity, a feed that would read below that stops. It prints the closings, and the group to give if the cluster does lack those calls.

## What was tried

At first a feed renewed its own notes only after it had got its partitions. The test killed it sooner, and the skip was forgotten.

## Test

`feeds::neighbours`, in the scene `after_the_restore_of_a_backup_from_before_its_skip`, which follows both remedies.

## Cost

A trial in production's group stops once in the same way. Nothing guards a skip that an earlier release made, or whose group Kafka has forgotten or another cluster's feed holds. An earlier release kept the skipped offset only in the log that the restore replaces, so nothing is left that tells skipped records from those that the backup lacks.
