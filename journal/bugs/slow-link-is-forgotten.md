# A worker that was left out for a slow link came back while the link was still slow

Found by the simulator, on seed 11 of `slow-link`, once new control records had shifted its schedule.

## Cause

The worker stopped timing the link after one check that did not blame it. Being left out, it had no supersteps to name that peer again.

## Fix

A worker that is left out keeps to the peer until five checks in a row are clear.

## Test

`one_end_of_a_slow_link_is_left_out` failed without the fix, and is unchanged.
