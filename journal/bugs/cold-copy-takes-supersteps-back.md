# With replicas, numbers went back on a return to a cold copy

Known from the project's own records, and first shown by an independent tester (a model).

## How it showed

After 40,000 records and a restart, a cluster of two replicas showed higher numbers than its cold copy did later.

## Cause

Every position of the update log had a thousand numbers. A leap put the origin at the present, so numbers were ahead by a millisecond for each record ever logged. Over a thousand records a second outran the clock by themselves.

## Fix

Only listed cutoffs have numbers, and a leap counts from the last declared one. See [the design](../superstep-numbers.md).

## Test

`numbers_only_rise_through_any_restarts_restores_cold_copies_and_changes_of_replicas` in `control/numbering/tests.rs`.

## Cost

Control records have version 16. A number's thousands are no longer its cutoff plus a constant, which no document had promised.
