# Each recovery waited again for an importer that had died

Found by the simulator, in `storm-fields` at seed 35, once new control records had shifted its schedule.

## How it showed

Three replicas changed their programs in turn. Each new epoch's first superstep waited for 15 s or more, with no fault in force.

## Cause

An abandoned import stays open. Its rows earned a full run's wait each time that they were replayed, though a superstep had already waited for them and been declared.

## Fix

Rows up to the last declared cutoff earn the full run no waiting. A preview of them still waits.

## Test

None shows it reliably. Later changes shifted the schedule of that seed again.

## Cost

None.
