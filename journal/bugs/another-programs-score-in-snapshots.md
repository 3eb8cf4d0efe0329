# Snapshots went by another program's `score`

**Found by** an independent tester (a model), writing programs of its own.

**How it showed.** A snapshot left a suspect out if an earlier program had a column `score`, and failed while an earlier one was off. A column called `matches` hid the outcome in a rule's alerts.

**Cause.** The command used SQL's bare name, which is the first program's.

**Fix.** The status names the scoring program. `snapshot` and `threshold` use its columns, which get the bare names in the file. A rule's alert calls such a column `PROGRAM_matches`. Reserving the name would have refused programs that run today.

**Test.** `they_hide_neither_a_suspect_from_a_snapshot_nor_whether_a_rule_matches` and `a_snapshot_has_the_scores_while_an_earlier_program_is_off`.

**Cost.** None.
