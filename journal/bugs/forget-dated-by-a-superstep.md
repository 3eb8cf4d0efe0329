# A forget in a replay had the wrong date

**Found by** a tester's script on real processes: after an import it was dated in 1970 and let old calls in, after an undo it kept the file's date and dropped the new owner's, and during a restore it was dated by the clock.

**Cause.** The gateway wrote the stream time of its last superstep into the record, and took an unknown end of the window for the present.

**Fix.** The leader dates it [from the log](../stream-time-from-the-log.md). While the window's end is unknown, a forget gets 503.

**Test.** `forgetting::a_forget_is_dated_by_the_calls_before_it_in_the_log_though_no_superstep_has_shown_them`, and `after_an_undo_a_forgets_date_and_every_count_are_those_of_a_cluster_that_never_had_the_file`, which failed before the fix.

**Cost.** A new variant of the update record, and a timeline at the end of the sequencer's checkpoint.
