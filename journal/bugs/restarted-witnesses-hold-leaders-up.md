# A restarted witness could cost an epoch, or stall supersteps for seconds

The simulator found both. Neither lost anything or gave a wrong answer.

## A declaration older than a witness's memory

In a storm, a declaration at position 358 waited out an outage of most witnesses, while the control log grew to 452. A witness with an empty disk then began its chain at 361, and answered `TooOld`. The leader took that for other records, and gave up its epoch.

The leader now logs a greeting, checks that the log still has the declaration, and has the greeting anchored. If the greeting is too old as well, its log is an old copy, and it gives up as before. Only asking again would wait for ever if that witness is needed for a majority, and counting `TooOld` as a vote would let a leader on an old copy go on.

Test: `a_record_from_before_all_that_the_witnesses_remember_is_anchored_only_if_the_log_has_it`.

## A pause at trimmed records

After all coordinators had restarted, a read with a wait of one second got no answer. A starting witness reads the records of its anchor again. At each trimmed one it asked where the log ends, and paused for a second if the answer fell short, as a stale one may. It did not vote meanwhile.

A log that has trimmed a position has reached it, so the witness no longer asks.

Test: `trimmed_records_are_passed_without_a_pause_though_the_end_is_stale`.
