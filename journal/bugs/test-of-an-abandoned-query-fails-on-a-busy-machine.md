# The test of a query that is given up failed on a busy machine

**Found by** CI, which kept no message. A developer (a model) reproduced a failure by running the test on one core beside three busy loops: "it was to take longer", with a 503.

**Cause.** The test needed a query to get a second of processor time before it hung up. Queries run at a low priority, and a gateway gives one up after 30 s, or after 10 s without a worker's page. So the test judged the machine's speed.

**What was ruled out.** In fourteen runs on up to 32 cores, the work ended at once when the client hung up, and the nodes used at most 0.11 s in the next four seconds. No other cause was found, but without CI's message none is excluded.

**Fix.** The test takes a time limit's 503 as one more way of giving up, and holds the nodes to the same 1.5 s afterwards. It watches for four seconds, and then until no thread of low priority wants a processor, since a starved one could go on unnoticed.
An independent tester (a model) found a first version less strict: it could stop watching after a second, and took any late 503 for a time limit's.

**Test.** `a_long_query_that_is_given_up_takes_no_more_time_of_a_gateway_or_a_worker`, which passes beside the same busy loops.
