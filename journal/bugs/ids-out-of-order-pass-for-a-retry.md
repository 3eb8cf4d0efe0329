# Ids out of order got a long run of late calls acknowledged

Found by a model, reading the code.

## How it showed

After one call with the id 1,000,000, a batch of 4,100 late calls with lower ids got 200, and counted for nothing.

## Cause

A retry must never be refused, and any batch whose last id was below its source's highest passed for one.

## Fix

The gateway asks the leader about every id of the batch.

## Test

`closed_ids::a_long_run_of_late_calls_is_refused_though_its_source_has_used_a_higher_id`, which failed without the fix.

## Cost

None.
