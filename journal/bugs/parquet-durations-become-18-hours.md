# A data frame's durations all became 65,535 seconds

## How it showed

An independent tester (a model) found it, using the product as a fraud team would. `end - start` from pandas, saved as Parquet, exited 0 with 300 times the seconds.

## Cause

Arrow writes a duration as a plain count, with its unit only in the file's metadata.

## Fix

The unit is read with `polars-arrow-format`, which has only Arrow's messages, where `arrow-ipc` would bring in its arrays and kernels. Other formats have no unit, so a file is refused if three durations and over a tenth of all pass 65,535, or if one does and all are whole thousands. Milliseconds of short calls alone still cannot be told from seconds.

## Test

`exports::a_data_frames_durations_gaps_and_local_times_are_not_misread` and `durations_are_judged_by_the_whole_file`, in `tidewater-records`.
