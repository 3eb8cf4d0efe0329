# A match that outlasted a gap got no alert

**Found by** a seed of the audit, and then by a tester's script. A number began to match within a gap, went on matching after it, and ceased before the feed caught up.

**Cause.** The catch-up is of the present, which may be long after the gap's end. The feed passed over the fall of a number without an alert. A second gap could hide that fall too.

**Fix.** Such a fall makes the feed tell a gap up to its catch-up's superstep, and a gap that cuts a catch-up short begins where the first ended. No alert can open, since the row that matched is gone. The place's note says since when the feed has been behind.

**Test.** `rules::proof::a_gap_reaches_as_far_as_a_match_that_began_in_it_and_ceased_before_the_catch_up`.

**Cost.** Under load a gap is often followed by a second record, and so may a feed's first start be.
