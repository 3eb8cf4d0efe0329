# Under a model of version 3, SQL and snapshots gave a hub the score 0

Found by an independent tester (a model), comparing SQL's answers with single reads.

## Cause

The column that says "not scored" is hidden from `SELECT *`, and nothing else took it into account.

## Fix

A program's numbers are null in a row that it has not scored, [now that there are nulls](sql-null-is-a-huge-number.md). Snapshots are made by SQL, so they and `history` follow. `threshold` passes over such rows.
Snapshots that were saved earlier keep their 0, since they lack the column.

## Test

`a_hub_that_is_not_scored_has_no_score_in_queries_or_snapshots` fails on the release.
