# A caller closed its own alert by sending texts

**Found by** a tester. 1,100 texts pushed 60 unanswered calls out of the 1,024 that are kept, and `hour_unanswered < 10` closed the alert.

**Cause.** `until` was worked out from what is kept.

**Fix.** It holds only if it does whatever a cap has left out. Likewise `quiet` and `undo` need a number that surely does not match.

**Test.** `rules::proof::a_count_at_its_cap_proves_no_until`.

**Cost.** Such an alert stays open until its count is below the cap.
