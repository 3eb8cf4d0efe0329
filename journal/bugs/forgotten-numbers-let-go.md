# Beyond 100,000 forgotten numbers, late calls counted again

**Found by** a tester's script on real processes: 500 of 100,500 numbers took their old owners' calls. Another script made all scores stale with single forgets.

**Cause.** The leader silently kept the numbers with the latest times. Each forget copied and searched them all, and none was ever refused for the backlog.

**Fix.** Numbers are bounded by memory, and a forget beyond that is refused. A forget copies them only after a checkpoint or a chunk, and is admitted as calls are.

**Test.** `forgetting::no_forgotten_number_is_let_go_and_a_forget_that_has_no_room_is_refused`, which failed before the fix.

**Cost.** A forget can get 422 or 429.
