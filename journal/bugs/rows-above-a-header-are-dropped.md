# Calls above the first header were taken for titles

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. A piece of a report with repeated headers exited 0 with 25 of 40 calls.

## Cause

A line was known for a call only by two cells of plain digits, so hyphens and SIP addresses made it a title.

## Fix

A line with two phone numbers ends the search for a header. Once a header or a JSON object is found, each line above is tried as a row, and one that is a call, or has a number and a time, refuses the file. Reading such rows would have made an imported file another one. An import now says how many lines it passed over.

## Test

`exports::no_call_is_taken_for_a_title`, in `tidewater-records`.
