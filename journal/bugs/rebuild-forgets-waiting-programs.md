# A rebuild dropped a change of programs that was waiting for its promotion

**Found by** an independent tester (a model), trying the operator's tools.

**How it showed.** The old programs stayed through restarts, and `shadow promote` got 422.

**Cause.** The new logs inherited the new settings as already asked for, and the old programs as served.

**Fix.** Such programs wait only for a reload, so the rebuilt cluster serves them. An operator's trial still ends, and the command now says so.

**Test.** `programs_that_wait_for_their_promotion_are_served_after_a_rebuild` in `operations`.

**Cost.** None.
