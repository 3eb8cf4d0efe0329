# A worker's quarantine doubled although it had had no new chance

## How it showed

`placing_imports_through_storms_breaks_no_promise` failed on its seed 5, while a new scenario had shifted the older ones' seeds: ninety seconds after the last fault, the cluster had two workers of three.
The seeds have since been put back, so the test no longer comes this way. The case is seed 5 of `import-storm`, with one added to the scenario's place in `Scenario::run`.

## Cause

A worker was quarantined for not reaching its peers. They were all down, so the next epoch took it all the same. It then crashed, and that counted as a wasted chance, which doubled its 30 s.

## Fix

A failure doubles a quarantine only if that had ended. One that comes during it starts the same length again.

## Test

`a_quarantine_doubles_only_for_a_chance_that_came_after_its_end`. The shifted seed fails without the fix, and passes with it.

## Cost

A worker that fails again and again while it is the only one left is tried sooner once others return.
