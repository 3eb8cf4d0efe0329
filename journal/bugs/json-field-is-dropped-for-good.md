# A misspelt member of JSON lost its field for good

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. `--duration duration` on a file that says `Duration` exited 0 with no seconds, and `"Weight": 5` counted as one call.

## Cause

Members were matched exactly, where columns are matched in either case, and a missing member was an empty field.

## Fix

A member in another case is taken if none is spelt exactly. A file in which no row has a named field is refused. A null counts as having it. This changes weights, so see [knowing a file whose reading has changed](../changed-readings.md). A feed has no whole file, and cannot notice a misspelt name.

## Test

`exports::a_member_of_json_is_found_in_either_case_and_must_be_in_some_row`, in `tidewater-records`.

## Cost

A file that rightly lacks a member throughout must be imported without that option.
