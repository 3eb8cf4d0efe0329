# Backups left out cases and snapshots

## How it showed

The project's own manual admitted it. After the loss of `up`'s folder, a restore had none of the analysts' cases or history.

## Cause

They are files in a place of their own, which no backup read.

## Fix

A backup copies them through its gateway, and fails if it cannot, unless the loss is accepted. A restore puts them into the gateways' place, and replaces no file there. A backup is not overwritten by one that lacks one of its cases, or all of its files. The first attempt refused only if the place could not be listed, and a second tester lost every case to an empty one.

## Test

`ways_back::unusual_settings_orders_and_cases_outlast_each_way_back`

## Cost

Every backup holds every snapshot. The gateway reads one whole file at a time.
