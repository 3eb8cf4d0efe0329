# A row that was commented out was imported

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. It happened if the first column was not read.

## Cause

Only a line that failed as a call was asked whether it was a comment.

## Fix

A call that begins with `# ` is a bad row. Leaving it out would lose a call whose first cell really begins so.

## Test

`exports::a_row_that_was_commented_out_is_no_call`, in `tidewater-records`.
