# A replica with wrong results is served until the next comparison

From the project's own records. **It is open.** No fix keeps the promise that results stay fresh through the loss of a replica. Nothing was built.

## Why it stays

To show nothing wrong, a gateway must have a second replica's digest before it shows a superstep. But replicas are there so that results stay fresh while one is silent, and a gateway cannot tell these apart:

- The first replica is sound, and the second is dead. It must answer.
- The first is wrong, and the second is slow. It must not.

Take any gateway, and a run of the first kind, in which it shows a result after some time. Now let the first replica compute wrongly, and hold the second's messages back for longer than that time.
The gateway has no graph, so it can tell a wrong score from a right one only by a second computation, and none has reached it. It therefore shows the wrong one.

So two replicas can hide a crash or a wrong result, and not both. Waiting only while the second seems alive would still show the wrong result in the second case, and would stop results at every crash until it was noticed.
Three could do both, by showing what two agree on. That takes a comparison in every superstep, and half as many machines again. The fault model assumes that nodes do not lie.

## An idle cluster

Meetings without updates would find nothing. The last writes are compared, and so is each recovery, before its replica is in step. After that nothing is computed, and a result that changes where it rests breaks its seal when it is read.
`meetings_follow_the_stream_and_stop_with_it_even_if_a_replica_is_down` holds the first two.

## Test

`a_replica_with_wrong_results_is_refused_and_recomputes_or_halts` shows that such a replica is found out.
`limit_a_wrong_replica_is_served_while_the_other_is_silent` is the second run above, on real processes, and is expected to fail.
