# One reader's long rule holds up everyone's alerts

**Found by** an independent tester (a model), trying the budgets.

**How it showed.** With eight feeds on a rule of 16 KB, another token's alert came 5 to 14 s late. The script once passed on an unmended build, and was wrongly counted as mended for a while.

**Cause.** A worker searched for one feed at a time, and could end a search only between supersteps.

**Fix.** Searches take turns of about a quarter of a million operations, in the order of their arrival. One whose gateway has given up is dropped. Shorter rules would have broken documented use.

**Test.** `a_long_rule_gives_way_within_one_superstep_and_finds_the_same`. The old code had no turns to count, so only the tester's script showed the failure.

**The first fix fell short.** An independent tester (a model) found that eight long rules then starved each other, since all ran out of time together. A search that has had eight turns now waits for any other such. The same tester found why the script had passed: its rule, with `/1/1/1`, had come to be refused as a date. A divisor no longer begins a date.

**So did the second.** A search of over five seconds kept no progress, and held up every other long one. Now a home stops after 0.4 s and says how many changes it has searched, and the feed asks it to go on from there. Homes keep nothing, and the queue of long searches is gone.
The answer names the time taken, which counts double against the token. Only its costly feeds wait for that. A rule is also charged for before it is planned, since a refused one was free.

`a_search_that_is_always_late_goes_on_where_it_stopped_or_tells_a_gap` and `a_rule_whose_search_of_one_superstep_outlasts_any_request_tells_every_match` test the progress. No test measures the charge.
