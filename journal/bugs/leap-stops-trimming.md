# A leap of stream time kept the log from being trimmed for a window

**Found by** its author (a model), who wrote it down as a cost: 3 TB for a week at the full rate, unless an operator confirmed the time.

**Cause.** The way back from a leap is a checkpoint and the records from there to the leap. A log can be trimmed only from its beginning, so all later records stayed too.

**Fix.** When a trim would first take those records, the collector copies them and their chunks to `log/CLUSTER/before-leaps/` in the store, reads them back, and only then trims. A gateway serves them from there to `backup --up-to`, and a rebuild finds them there. The copy goes when the hold and all backups have ended. If it cannot be made, the log is kept as before.

The status may name a second leap while the first is held. That way back had rested on the untrimmed log, so it now has a hold of its own, by the control record `LaterLeapHold`.

**What was weighed.** Sparing the chunks in place of copying them needs a list of them, which each new coordinator would have to read the whole copy for. A backup's `Hold` for the second leap needs no new record, but stops trimming again.

**Tests.** `leaps::the_log_is_trimmed_past_two_leaps_and_both_ways_back_stay_until_the_time_is_confirmed`, and that of `leap_copier.rs`.

**Cost.** The store holds the records of up to three bases for each of two leaps. Other positions during a hold can be backed up only for `trim_after`, as at any other time. So can the one before a further leap that the status does not name. Control records have a new kind, and snapshots a new field.

**The fix caused a new bug,** which an independent tester (a model) found by reading it. `verify` began at the oldest held checkpoint, which was now one from before the leap, and got 410 for the log after that. It now goes on to the next, and the same test runs it.
