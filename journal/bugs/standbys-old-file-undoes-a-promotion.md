# After a rebuild or an upgrade, a standby's older settings ended a served program

Found by an independent tester (a model), running a rebuild and an upgrade with coordinators whose files differed.

## How it showed

A had asked for `fraud,wcc`, and B and C still had `fraud`. After a rebuild they started after A, and reads of `wcc` got 400.

## Cause

Neither rebuilt logs nor an earlier release's have the coordinators' [last starts](../who-decides-settings.md). So every first start asked, and the last won.

## Fix

The control state remembers the configuration that it had before any start. While that is in force by some coordinator's start, a listed witness's first start with another asks for nothing. Carrying the starts through a rebuild would not have helped an upgrade.

A standby that starts before A still has its way until A starts, since that looks like an operator's change.

## Test

`inherited_settings_outlast_standbys_with_older_ones_in_any_order_of_first_starts`.

## Cost

One more field in the control log's snapshots. New settings that only a standby is given at that first start have no effect.
