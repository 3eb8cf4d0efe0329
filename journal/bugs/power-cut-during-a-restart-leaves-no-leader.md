# A power cut while Kafka's brokers restarted left no leader, for good

**Found by** an independent tester (a model), cutting the power of a real ext4 file system in the seconds before Kafka had loaded its logs.

**How it showed.** Every broker said that its copy "has lost files, and there is no leader to fetch another from", though each had every record. Writes got 503 until an operator gave `--lead-anyway`.

**Cause.** The keeper syncs a manifest with the length of `kafka.log`, and holds what Kafka says after that place against it. Nothing syncs `kafka.log`, so the cut left it shorter. A shorter file was taken for one that had been rolled over, and was read from its start.
There an earlier start had loaded a shorter log, which passed for a loss.

**Fix.** The mark now has the file's first bytes, which hold the time of its first line, and only another beginning means that it was rolled over. That also mends the opposite mistake: a new file that had already outgrown the mark was read from its middle.
Syncing `kafka.log` would have mended only the first. A manifest of an earlier build has no such bytes, and is read from its mark.

**Tests.** `an_earlier_start_is_not_held_against_a_log_after_a_power_cut_has_shortened_what_kafka_said` and `a_log_that_has_been_rolled_over_is_read_whole_however_long_it_is`. Both failed before the fix.
