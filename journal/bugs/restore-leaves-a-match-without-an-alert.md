# After a restore, a match had neither a flag nor an alert

**Found by** a tester. A flag closed an alert, and a restore lost the flag.

**Cause.** The feed remembers a number that a mark has settled for as long as it matches, and did so in another cluster too.

**Fix.** A catch-up looks again at the marks of matches whose alerts are another cluster's. A number stays settled only if it has a mark, and another than it opened with. An open alert whose mark was lost stays open.

**Test.** `rules::proof::a_match_gets_a_new_alert_if_a_restore_has_lost_the_mark_that_closed_its_last`.

**Cost.** A number that was settled by taking its mark away gets another alert after a restore.
