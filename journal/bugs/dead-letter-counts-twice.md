# A call counted once from its topic and again from its dead letter

## How it showed

`changed_mapping_counts_twice` and `early_call_counts_twice` each had a call with weight 2 at 15e7778. Both exit 0 since 7669cd4.

## Cause

A dead letter was applied under an id of its own. A feed that read the record again, with another mapping or at a later time, applied it under the record's.

## Fix

A letter's call has the id of its record, which stays open until the call is applied.

## Test

`feeds::histories::every_call_counts_once_whatever_happens_to_its_feed`. With letters given another source, all four of its histories had an edge of weight 2.

## Cost

Each stretch of letters is a gap in its source, within the budget of gaps.
