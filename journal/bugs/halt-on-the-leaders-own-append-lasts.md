# A halt that began with the leader's own append outlasted the log's being put back

## How it showed

It was found by reading. A leader that has used up a cutoff's numbers appends a record that changes nothing. If the log refused that, or lost it, and was put back before the halted leader's first look, the halt lasted until a worker was restarted.

Reading also showed that a process whose append the local log had once refused was refused for the rest of its life, be it a leader or a gateway.

## Cause

Neither failure left [a test that could be repeated](halt-outlasts-a-log-that-is-put-back-unseen.md). And the local log's writer remembered a refusal, and never looked at the files again.

## Fix

The leader remembers its own record, so a log that has lost it *lacks* a known record like any other. A log that refused the append is offered another, but only once it reads as far as is known and refuses no record. The halt ends if it takes that.

The local log's writer judges the files anew for each commit, as a process that had just started would.

## Test

`a_log_that_loses_the_leaders_own_record_is_found_to_lack_just_that`, `a_log_that_refused_an_append_is_reported_once_it_takes_one_but_is_offered_none_while_it_is_short` and
`a_writer_is_refused_for_as_long_as_the_log_is_damaged_and_no_longer`. Each failed with its part of the fix taken out. No test takes a whole cluster through such a halt.

## Cost

While a log that reads well refuses appends, the halted leader tries one every 16 s.
