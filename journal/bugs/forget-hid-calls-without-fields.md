# A forget hid calls without fields from a query's doubts

**Found by** a tester's script on real processes: a count of the last hour's calls was 0 for 15, and passed for complete.

**Cause.** Calls without fields are found by subtracting a caller's records from the weights of its edges. A forget of a callee takes calls from the edges and leaves them in the activity.

**Fix.** The activity [counts the calls that forgets have taken](../stream-time-from-the-log.md#the-callers-of-a-forgotten-number), and those are not subtracted. An `expire` can still hide such calls, since it must leave activities alone.

**Test.** `forgetting::the_calls_that_a_forget_has_taken_hide_none_that_came_without_fields`.

**Cost.** If the calls that were taken had no fields themselves, an answer may be doubted needlessly.
