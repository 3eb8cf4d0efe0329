# Reads alternated between replicas with different programs

## How it showed

In `reads_flap_between_programs` a read of a new program got 200 or 400 by chance, for good, while both replicas were called in step. The script exits 0 since 7669cd4.

## Cause

Each replica took the settings' programs at its next epoch, and both served.

## Fix

The control log says which programs are served, and refuses a serving epoch with others (`control/claims.rs`). New programs run on a shadow, and take over at one
superstep number.

## Test

Eight tests in `control::scenes` were seen to fail with each epoch taking the settings' programs.

`shadows::programs_that_are_changed_in_the_settings_take_over_once_with_no_other_step` requires that readers of a real cluster see one change and no other. It passed with
that one part of the fix undone.

## Cost

While one of two replicas is a shadow, no other covers for the one that serves.
