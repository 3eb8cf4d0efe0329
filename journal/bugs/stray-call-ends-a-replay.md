# One wrongly dated call ended a replay

**Found by** a tester's script on real processes: none of 200 acknowledged calls counted after one that was a month late. One call without a time emptied the demo.

**Cause.** Only calls that count at the present were refused, and the demo's cluster did not know that it was a replay.

**Fix.** [Any jump of over a window](../stray-dates.md) is judged, and so are a file's scattered strays. The demo takes old calls.

**Test.** `wrong_dates::no_stray_date_takes_a_replay_on_by_over_a_window_but_a_file_may`, and `a_files_stray_rows_end_no_replay_though_no_gap_of_a_window_sets_them_off`, which failed before the fix.

**Cost.** A true gap of over a window in a stream needs a file or `advance now`. An import that goes over half a window beyond a replay reads its files once more.
