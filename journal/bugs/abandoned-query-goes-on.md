# A query that was given up kept a gateway's thread

**Found by** a developer (a model), checking that hanging up stops the work.

**How it showed.** With 30,000 terms in `HAVING` and 90,000 groups, a gateway went on at full speed after its client had gone. Four such queries take all its threads for inquiries.

**Cause.** Hanging up, the time limit and revocation all drop the query's future, and the transport cancels its calls. But all groups were finished in one step, on a gateway or at a busy number's owner, and a step cannot be dropped.

**Fix.** A step has about a million operations, whatever the expressions. That holds for reading rows, finishing groups, and the rows that a gateway looks up.

**Test.** `a_long_query_that_is_given_up_takes_no_more_time_of_a_gateway_or_a_worker`. On the old build the gateway used 3.9 of the next 4 seconds.

**Cost.** Queries of over 128 terms read smaller batches.
