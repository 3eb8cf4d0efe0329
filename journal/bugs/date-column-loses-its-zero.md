# A date in its own column was misread without its leading zero

**Found by** a tester's script. Under `--date` and `%d%m%y`, `11125` was read as a day of 2005, and its calls were left out as too old.

**Cause.** Only the time of day got its zero back.

**Fix.** A date of digits that is one shorter than the pattern's first word gets it too. Former editions keep the old rule, so an imported file is still known.

**Test.** `a_date_and_a_time_of_day_are_joined_once_both_are_named`.

**Cost.** None.
