# A coordinator's failover undid a promotion

Found by an independent tester (a model), reading the coordinator's code.

## How it showed

After a promotion, the settings file was brought up to date and one coordinator restarted. When another took over, the old programs were served again.

## Cause

A coordinator logged its settings at every takeover, and any difference counted as an order. `repairs`, `workers` and `failure_timeout` were not logged at all, so they changed with each takeover too.

## Fix

Settings are asked for only by a start that differs from that coordinator's last, and all work by the logged ones. See [the design](../who-decides-settings.md).

## Test

The simulator's `stale-settings`, and the tests in `control/starts.rs`.

## Cost

Control records have version 16. A standby's new settings hold from its start, and not from its takeover.
