# After an outage no alert closed for ten times as long

**Found by** a tester, who froze the gateways for 12 s during a review.

**Cause.** The pause after a review was ten times its length, and that included its wait for the cluster.

**Fix.** The pause is at most 5 s.

**Test.** `alerts::relay::tests::a_slow_review_puts_off_the_next_but_one_that_waits_out_an_outage_does_so_only_by_seconds`.

**Cost.** Reviews that take over half a second each now take more than a tenth of the feed's time.
