# After a rebuild, `up` forgot its window

## How it showed

An independent tester (a model) found it, trying the operator's tools. The command that had worked before failed, since it gave no `--window`. Reading the code showed that a rebuild also took retired workers back and resumed paused migration, and that its backup had no region.

## Cause

`up` looked for the window in the newest epoch, and new logs have none. Each way back had its own list of what to carry.

## Fix

`up` falls back on the restored window. What new logs take over is one `Inheritance`, made by naming every field of the control state, so that a new field does not compile until its fate is decided. It is an object of the rebuild's backup, and the one function that restores any backup installs it.

## Test

`ways_back::unusual_settings_orders_and_cases_outlast_each_way_back`

## Cost

A rebuild's backup has one more object. A rebuild that an earlier release prepared is still finished.
