# A restarted feed gave up its dead letters far below its limit

## How it showed

An independent tester (a model) found it, reading the feeds' code. Five letters in one gap were given up under `--give-up-after 100`, after a kill.

## Cause

The successor took every gap in the ids for letters, including transactions' markers that its predecessor had not yet closed.

## Fix

A feed counts a partition's letters only once it has read past the highest id that the cluster has seen.

## Test

`feeds::remedies`, in the scene `none_is_needed_for_markers_that_a_killed_feed_left_open`.

## Cost

`feed_open_letters` keeps its last value until then.
