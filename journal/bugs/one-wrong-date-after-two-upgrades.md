# One wrong date ended most of a graph that two earlier builds had written

## Who found it

An independent tester (a model), reading the fixes of the window.

## How it showed

Release 0.1.0 had replayed a week, and the next build had taken one write. One call dated 6.5 days ahead then left 1,401 edges of 10,000, and no old graph was kept.

## Cause

The build in between counted the undated calls as 300,000, all made at stream time, and the new rule took that count over.

## Fix

Every guard now begins with that count, and replaces it when it leaves the released rule: by one call for each id, spread over the window before. So there is one path, whichever builds have written.

## What was tried

At first the 300,000 were always removed. A second tester (a model) sent as many real calls on 2,000 edges, and after the census 1,000 wrong dates ended them all. They now go only if there are too few ids for them to be real. `a_census_discounts_no_calls_that_an_earlier_build_may_have_counted` holds that.

## Test

`undated_calls_hold_back_a_wrong_date_and_no_punctual_call_whichever_builds_have_written_since`, over the stream's rate, its length and the builds in between. Its forerunner was an expected failure.

## Cost

A checkpoint does not say which slice has the 300,000, so it is taken to be the oldest that has so many. If those could be real calls, they count beside the estimate, and calls after a gap, or those of a thin replay, may wait until `confirm-time`. A live stream is not affected.
