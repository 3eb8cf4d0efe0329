# The count of scores overflowed on a number without a score

**How it showed.** In an audit of a build with overflow checks, a gateway ended once the graph had a hub that gets no score. A release build wrapped round to 0, which is the right band.

**Cause.** An empty cell holds the least of all values, and the census multiplied it.

**Fix.** It is taken as 0 first.

**Test.** `every_score_has_a_band_and_so_has_none`.
