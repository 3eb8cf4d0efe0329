# Calls were left out, and no answer said so

**Found by** a tester's script on real processes: an import reported 1,000 rows of which 37 were a forgotten number's, and Python reported 0 skipped calls for 60 after a lost answer.

**Cause.** Only the leader knew the forgotten numbers. A retry's calls are all repeats, and `imported` counts only new ones.

**Fix.** Gateways follow the forgotten numbers, and answer with `forgotten` and `imported_repeats`. Both include repeats, and the clients add the second after a retry of their own.

**Test.** `forgetting::a_forgotten_numbers_calls_are_counted_by_every_way_in_and_again_for_a_retry`, which failed before the fix.

**Cost.** Each gateway holds the forgotten numbers. A write with a call from before the latest forget is decoded once more.
