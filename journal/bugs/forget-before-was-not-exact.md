# `forget --before` dropped the new owner's calls, or kept the old owner's

**Found by** a tester's script on real processes: with a window 100 later calls went, and without one 500 earlier calls stayed.

**Cause.** Calls are kept by steps or by pairs, and the forget took or left those whole.

**Fix.** It is [exact or refused](../stream-time-from-the-log.md#a-forget-with-a-time).

**Test.** `forgetting::a_forget_with_a_time_drops_just_the_earlier_calls_or_is_refused_and_changes_nothing`, which failed before the fix.

**Cost.** Some forgets that were taken get 422. Once the cluster has a later call, such a forget needs the workers and a pin.
