# A reader's queries take a worker past its memory limit

**Found by** two independent testers (models), reading the code of scans.

**How it showed.** Four queries with sixty distinct counts over a caller of 90,000 numbers took a worker from 70 to over 600 MiB, with a limit of 256, and ended two epochs.

**Cause.** Pages were bounded in values and not in bytes, and not at all within one vertex's groups.

**Fix.** After each step a scan charges its tables' real bytes to one budget for the worker, a tenth of its limit. When that is spent, a page with over an even share ends early, or fails with 422 if it is within a vertex. Wide queries take shorter steps. The tester's scene now peaks at 92 MiB.

**Test.** `groups_by_a_number_are_not_counted_and_no_query_takes_a_worker_past_its_limit`, which on the old build lost its pin.

**Cost.** One uncontended lock for each batch of a scan.

**The first fix fell short.** An independent tester (a model) found that a query which fits alone got 422 when four ran at once. A page that gives up now frees its memory, waits until it is the only large one, and starts again. It fails only if it passes the budget by itself.

**On gateways** the merge was bounded only in rows, and an unread answer counted as 64 MiB at most. A query now charges its sets, its walk, its merge with the copies that finishing makes, and its text. Past 4 MiB it waits to be one of the gateway's two large queries, and past 256 MiB it gets 422.
So it never fails for what others hold. Workers end their pages at a share of half that allowance, which bounds what is on its way. An unread answer counts in full against the gateway.

`a_query_that_would_take_too_much_of_a_gateway_fails_alone_and_the_largest_answer_is_given` failed on the old build. A lower cap would have refused the documented 100,000 rows of 64 columns.
A token's large queries now run one at a time. With over eight workers, pages of groups are smaller than they were, so a query with very many groups sends more. That was not timed.
