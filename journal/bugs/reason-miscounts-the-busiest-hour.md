# A reason's "N in one hour of the clock" could not be counted in the calls

Found by an independent tester (a model), counting the figures of explanations again.

## Cause

A bucket counts records by the hour of the day. The hour in which a caller's days begin is split between two buckets, and a bucket of several days adds up the same hour of each.

## Fix

`BusiestHour` works out the fewest and the most records that each hour of the clock may have. If the greatest of each agree, that is the true figure, and the sentence gives it. Otherwise the sentence names the bucket
and the hour of the day that it counts, which an analyst can count again.

**The true busiest hour is not always given.** Activities do not hold it. That would take up to 97 counts a bucket for a window of 28 days, in place of 24, and could not be had for stored calls. The feature `busiest_hour` is as it was,
since stored models depend on it, and its definition now says what it counts.

## Test

`the_busiest_hour_can_be_counted_in_the_calls_under_any_window` counts 2,000 callers' figures again, under five windows.
`every_reason_about_fields_states_what_can_be_counted_in_the_calls` had copied the mistake. It now counts true hours of the clock, and fails on the release.

`two_calls_in_one_hour_can_leave_the_same_activity_as_two_that_are_a_day_apart` shows that no reading of the stored buckets can always give the true hour. Every figure that a reason states is true, so what is left is a limit of what is kept.
