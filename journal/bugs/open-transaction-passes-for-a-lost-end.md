# A feed took an open transaction for a lost end

## How it showed

An independent tester (a model) found it, reading the clients' code. After history was skipped up to the partition's end, the feed stopped and asked for a new source.

## Cause

It took the last stable offset for the end.

## Fix

A partition ends at its high watermark.

## Test

`feeds::remedies`, in the scene `none_is_needed_for_a_skip_into_an_open_transaction`.

## Cost

None.
