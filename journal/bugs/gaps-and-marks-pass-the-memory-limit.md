# One token's gaps or flags filled the memory for good

## How it showed

In `gaps_of_many_sources_fill_the_leader` sixty sources with random ids took the leader far past its limit. In `flags_pass_the_memory_limit` flags on numbers that never
call stopped every insert. The scripts exit 0 since 7669cd4.

## Cause

Neither ever leaves the window. Gaps were bounded only for each source, and marks only by the audit log's allowance.

## Fix

A token has a budget of gaps over all its sources, and a smaller one once ids have taken their share of the leader's memory. Marks have a budget that follows from
`memory_limit`. See [admission](../admission.md).

## Test

`admission::a_tokens_gaps_are_bounded_over_all_its_sources` opens gaps until it is refused. It was seen to fail without the token's budget.

`memory::neither_a_large_chunk_nor_endless_marks_take_the_room_for_inserts` does the same with marks, and then inserts. It was seen to fail without the budget of marks.

## Cost

The budget of marks is the cluster's, so [one analyst can use it up](one-analyst-uses-up-the-flags.md), and nobody can then flag until some are removed.
