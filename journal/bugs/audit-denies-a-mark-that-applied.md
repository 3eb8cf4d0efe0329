# The audit file denied a mark that had applied

## Who found it

An independent tester (a model), checking its record of clients' requests against the promises.

## How it showed

A batch had one `clear` twice. It took effect, but the second copy's `skipped` line had the same request and id.

## Cause

Lines named a mark only by its id.

## Fix

Each line has its `row`, and an exact copy of an earlier row gets no line.

## Test

`audited_marks::the_marks_that_took_effect_by_the_manuals_rule_are_those_with_a_new_id_and_a_condition_that_held` holds random batches against a model.

## Cost

A few bytes a line.
