# A restore turned repairs back on

## How it showed

An independent tester (a model) found it, trying the operator's tools. A backup lacked `repairs = false`, so the restored workers took the memory that the operator had saved.

## Cause

A backup's settings came from the logged configuration, which does not have that setting.

## Fix

The answer to a hold says whether repairs are off, and the backup's settings then have the line. That is read from the newest epoch, so it is not kept with several replicas, where the setting has no effect.

## Test

`ways_back::unusual_settings_orders_and_cases_outlast_each_way_back`. The first fix read the setting from the epoch, which has it only with one replica. It is now read from what the coordinators have logged: `a_backup_of_several_replicas_keeps_repairs_off`.

## Cost

None.
