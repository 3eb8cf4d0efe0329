# Punctual calls were too late for rules after an undo

**Found by** a tester's script on real processes: every acknowledgement had `too_late_for_rules` until the gateway was restarted.

**Cause.** A gateway kept the latest call that it had ever logged.

**Fix.** It takes stream time [from the log](../stream-time-from-the-log.md), at the record's position.

**Test.** `forgetting::after_an_undo_a_forgets_date_and_every_count_are_those_of_a_cluster_that_never_had_the_file`, which failed before the fix.

**Cost.** Four bytes for each outcome that a gateway keeps.
