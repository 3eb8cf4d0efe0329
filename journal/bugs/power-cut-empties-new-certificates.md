# A power cut emptied new certificates

## How it showed

An independent tester (a model) found it, reading which writes are synced. A cluster that had already acknowledged a write could not start again, and needed a whole new set.

## Cause

`tidewater certificates` synced nothing.

## Fix

It writes them as [`up` writes its files](power-cut-makes-up-forget-its-log.md).

## Test

`syncs::certificates_are_synced`

## Cost

None.
