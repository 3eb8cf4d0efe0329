# A client that hung up left a mark's line with no outcome

**Found by** an independent tester (a model), whose clients hung up within 10 ms: 94 of 1,592 requests had a `flag` line and nothing more. Those marks were not logged.

**Cause.** Lines were withdrawn only if their request had ended before they were written. One that ended after that, and before it was polled again, was covered by nothing. So was one whose sync failed.

**Fix.** The withdrawal travels with the answer of the file's thread, and is written when that is dropped, unless the request has taken a success from it.

**Test.** `lines_whose_request_ends_before_it_hears_of_them_or_whose_sync_fails_are_withdrawn`.

**What is left.** A gateway that is killed looks for a request's record by its checksum. So an attempt that was never logged can get the `applied` line of its identical retry, with the same position.
