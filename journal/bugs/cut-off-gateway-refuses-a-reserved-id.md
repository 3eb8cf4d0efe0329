# A gateway that was cut off gave a good write a final 422

## How it showed

An independent tester (a model) found it, recording a whole cluster under faults. An id that a sound gateway had reserved was said to have yet to be given out, so the client dropped its flag.

## Cause

The refusal rested on the end that a deposed broker gave.

## Fix

[Most witnesses say where the log ends](../who-says-where-the-log-ends.md). They are asked before that refusal, before one for a source's owner or budget, and for `/v1/log/end`, `/v1/sources` and the list of imported files.

## Test

`witnesses::stale_logs::a_gateway_whose_update_log_stands_still_says_nothing_final_on_its_word`

## Cost

One round trip to the coordinators for each of those, and 503 while most are away. A write that is taken asks nothing more.
