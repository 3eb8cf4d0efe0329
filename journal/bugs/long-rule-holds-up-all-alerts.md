# One reader's long rule holds up everyone's alerts

**Found by** an independent tester (a model), trying the budgets.

**How it showed.** With eight feeds on a rule of 16 KB, another token's alert came 5 to 14 s late. The script once passed on an unmended build, and was wrongly counted as mended for a while.

**Cause.** A worker searched for one feed at a time, and could end a search only between supersteps.

**Fix.** Searches take turns of about a quarter of a million operations, in the order of their arrival. One whose gateway has given up is dropped. Shorter rules would have broken documented use. The time is still charged to no token.

**Test.** `a_long_rule_gives_way_within_one_superstep_and_finds_the_same`. The old code had no turns to count, so only the tester's script showed the failure.

**The first fix fell short.** An independent tester (a model) found that eight long rules then starved each other, since all ran out of time together. A search that has had eight turns now waits for any other such. The same tester found why the script had passed: its rule, with `/1/1/1`, had come to be refused as a date. A divisor no longer begins a date. A search that alone takes over five seconds still keeps no progress, and its feed stands still until the history has moved on.
