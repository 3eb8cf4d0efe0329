# A query of 349 bytes ended all inquiries of a gateway

Found by an independent tester (a model), sending generated statements to a gateway.

## How it showed

Four queries with `a.NOT(a.NOT(…))`, 45 deep, took all four threads for inquiries, for good. The gateway stayed ready. A rule did the same.

## Cause

The parser backtracks, and that nesting doubles its work at each level. The thread for inquiries blocked while it waited for the planner's, so no time limit could fire.

## Fix

The parser asks its dialect before each operand and operator. `MeteredDialect` charges there for the tokens passed since the last time, in either direction, and allows eight passes of the statement.
So the work is linear in the length, which is at most 16 KiB. The planner's thread is awaited, and a request that is given up no longer waits for it.

Refusing a keyword after a full stop would have closed one spelling, and was not tried. Counting only calls would let one call pass thousands of tokens.

## Test

`crates/serve/query/src/tests/nestings.rs` grows statements from 26 nestings, up to 63 deep. CI runs 3,000 seeds. A run of 60,000 (`NESTING_SEEDS=60000`) ended in 186 s of processor time.

`costs.rs` beside it also grows statements and rules in width, up to 16 KiB, and counts their allocations and peak bytes against their length. CI runs 1,000 seeds.
In a run of 30,000, of which 5,533 were planned, the worst took 38 allocations and 1,874 bytes for each byte, and none over 12 MB. It cannot see work that allocates nothing. Reading found one such case: an aggregate was searched again for each use of its alias.

## Cost

None that a supported query meets.
