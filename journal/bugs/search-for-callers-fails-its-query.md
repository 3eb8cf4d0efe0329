# A query failed for the memory of a search that it did not need

**Found by** a model, reading the code. It was not seen on a running cluster, where the query's other parts would have to hold nearly all of its 256 MiB.

**Cause.** To read the edges to some callees, a gateway first lists their callers. If those were too many it read all edges, but if they did not fit in the query's memory it gave up with 422.

**Fix.** Both fallbacks in `execute.rs` share one rule for what is too large.

**Test.** `fallbacks::edges_are_read_in_full_if_the_list_of_a_callees_callers_does_not_fit_in_memory`.
