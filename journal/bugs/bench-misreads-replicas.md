# With replicas, `bench` saw a writer that was not there, and 1.2M supersteps a second

## How it showed

`bench --verify sampled` said that somebody had written to the cluster. That was seen once, at 40M subscribers, and has no script. It is mended since 7669cd4.

## Cause

Replicas log records of their own, which move the cutoff, and their superstep numbers jump by a thousand for each record.

## Fix

The check compares the graph's checksum, and not the cutoff. The report takes each replica's own count of supersteps.

## Test

`replicas_with_a_trimmed_log_are_verified_while_one_catches_up` verifies a sample on two replicas, and requires fewer supersteps than updates. It was seen to fail with
cutoffs compared, and with superstep numbers subtracted.

## Cost

None.
