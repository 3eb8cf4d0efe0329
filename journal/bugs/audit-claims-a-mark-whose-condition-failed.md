# The audit file claimed a mark whose condition had failed

## Who found it

An independent tester (a model), checking its record of clients' requests against the promises.

## How it showed

One analyst flagged a number, and another sent `clear_if_unmarked`. The number stayed flagged, but by the file it had been cleared.

## Cause

The gateway asked the leader, which knew only of repeated ids. A vertex's owner judges the condition.

## Fix

The leader numbers a superstep's conditional marks, and owners report those that held. The others get a `skipped` line.

## Test

`audited_marks::the_marks_that_took_effect_by_the_manuals_rule_are_those_with_a_new_id_and_a_condition_that_held` holds random batches against a model.

## Cost

A message to the leader in a superstep with such marks, and new versions of frames and requests. A conditional mark's outcome is written after its superstep.
