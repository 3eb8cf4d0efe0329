# A second burst got no alert after a feed's downtime

**Found by** a tester. While the feed was down a number's `until` held for hours, and it then matched again. The feed sent nothing.

**Cause.** `until` and marks were looked at only in the present, so the new rise was taken for the end of a dip.

**Fix.** The stream tells when `until` begins to hold, and the feed closes the alert in that superstep. At the rise of a number with an open alert it asks whether a mark came in between. See [closing on proof](../closing-on-proof.md).

**Test.** `rules::proof::a_feed_that_is_killed_at_random_opens_and_closes_what_one_that_runs_throughout_does`.

**Cost.** The stream of a rule with `until` has every number for which that begins to hold, and those count towards the million crossings that make a gap.
