# Groups by callee get 422, though the manual says that they do not count

**Found by** an independent tester (a model), trying the manual's queries.

**How it showed.** `WHERE src IN (...) GROUP BY dst` was refused once the callers had 100,000 callees between them, and so was `GROUP BY id` over a large `neighbours()`.

**Cause.** Named callers were read at their owners, where groups by callee cannot be finished. Lookups never finished their groups.

**Fix.** A query that passes the budget is run again at the other end of the edges, in either direction. Each lookup finishes its groups by id.

**Test.** The end of `groups_by_a_number_are_not_counted_and_no_query_takes_a_worker_past_its_limit`. The tester's script showed the failure.
