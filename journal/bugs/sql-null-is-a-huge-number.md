# SQL compared and added a null as 2^64 - 1

The manual admitted it. An independent tester (a model), reading the project's records, showed that the manual's own question about `first_time` got a false answer.

## Cause

Scans had no null. A column's mark for "absent" was shown as null, and was a number everywhere else. Aggregates of nothing, and divisions by zero, gave 0.

## Fix

`tidewater_scan::NULL` is the least 128-bit value, and arithmetic saturates just above it. Conditions have three values, aggregates pass over nulls, and orders put them last, as DuckDB's do.
A column's stored mark becomes null in one place, `Field::value`.

SQL's null alone did not mend the manual's question: without a window it would have found nobody, which looks like an answer. So comparing `first_time` there gets 400.

## Test

`test_random_queries_equal_duckdb_while_vertices_move_and_a_worker_fails` had taught DuckDB the old rules through macros. It now uses DuckDB's own, draws a column with nulls, and fails on the release.
`crates/serve/query/src/tests/nulls.rs` has the truth tables.

## Cost

Queries that relied on the old rules change, as the changelog says. A query's Parquet columns are all optional. Each operation tests for null; scans were not timed.
