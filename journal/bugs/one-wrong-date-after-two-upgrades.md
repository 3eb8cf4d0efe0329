# One wrong date ended most of a graph that two earlier builds had written

## Who found it

An independent tester (a model), reading the fixes of the window.

## How it showed

Release 0.1.0 had replayed a week, and the next build had taken one write. One call dated 6.5 days ahead then left 1,401 edges of 10,000, and no old graph was kept.

## Cause

The build in between counted the undated calls as 300,000, all made at stream time, and the new rule took that count over.

## Fix

Every guard now begins with that count, and replaces it when it leaves the released rule: by one call for each id, spread over the window before. So there is one path, whichever builds have written.

## Test

`undated_calls_hold_back_a_wrong_date_and_no_punctual_call_whichever_builds_have_written_since`, over the stream's rate, its length and the builds in between. Its forerunner was an expected failure.

## Cost

A checkpoint does not say which slice has the 300,000, so it is taken to be the oldest that has so many. If those were real calls, they count as older than they are, and a few calls after a gap may wait for evidence. A live stream is not affected.
