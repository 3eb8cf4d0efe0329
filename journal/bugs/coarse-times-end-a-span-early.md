# Times without seconds ended a span early

**Found by** a tester, on real processes.

**How it showed.** Files had times to the minute, or daily totals. A feed with the same calls counted each file's last minute or day twice.

**Cause.** The span ended at the first second that the latest time stood for.

**Fix.** It ends at the last, or before `--before`. The form of the first time decides, since round values alone may be chance. So times that were rounded and then written with seconds are not noticed. A file of a day that has not ended holds the whole day.

**Test.** `a_span_has_all_the_seconds_that_a_files_times_stand_for_and_none_of_a_stray_row`.
