# A feed of alerts said `delayed` while results were up to date

## How it showed

In `feed_says_delayed_when_up_to_date` it did so for three minutes after a few recoveries. The script exits 0 since 7669cd4.

## Cause

Every state but `running` counted as a delay, though `unstable` is up to date.

## Fix

The feed asks `is_up_to_date`.

## Test

`monitoring::a_crash_loop_shows_in_the_status_and_a_feed_is_delayed_only_while_results_are` follows a feed while the cluster is unstable, and then degraded. It was seen
to fail with `unstable` counted as a delay.

## Cost

None.
