# For twelve days after a restore, superstep numbers could go back

Found by an independent tester (a model), reading the restore code.

## How it showed

A second restore of one backup began below numbers that the first had shown. A restored cluster that returned to a cold copy gave shown numbers to other graphs.

## Cause

A restore added 2^40 to a number that already followed the clock. Numbers were then 12.7 days ahead, and every leap to the present did nothing.

## Fix

A restore adds nothing, and its first epoch leaps like any other start. Only if the workers' clocks are behind the backup does it add 2^40. See [the design](../superstep-numbers.md).

## Test

`numbers_only_rise_through_any_restarts_restores_cold_copies_and_changes_of_replicas` in `control/numbering/tests.rs`.

## Cost

Control records have version 16.
