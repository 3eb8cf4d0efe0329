# One stray row of a file ended a replay

**Found in** the project's own list of known issues.

**Cause.** A cluster with `take_old_calls` and no `--until` takes any date up to the present. A gateway [refuses a stream's live call](one-call-ends-a-replay.md) during such a replay, but not a file's, whose rows come in any order. So one row that was dated now took stream time to the present, and ended every other call.

**Fix.** The importer has all rows before it sends one, so it judges. It looks for a gap of more than a window among their times and the cluster's stream time. The rows after the gap are bad rows if they are fewer than those before it, and either count at the present or are under a tenth of at least 100 calls. They are then refused or set aside like any row that is dated after the window's end. A file that has only such rows is taken, which is how an operator says that they are right.

Refusing every gap was the simpler rule, and lost: a history may have gaps, and two months' files in one command are no mistake.

**Test.** `wrong_dates::a_stray_row_of_a_file_ends_no_replay_unless_it_is_imported_by_itself`, which failed before the fix.

**Cost.** An import that reaches more than a window beyond the replay reads its files once more. No other does.
