# Two coordinators that could not reach each other never replaced a lost majority

## How it showed

`coordinators_apart_never_recover`: no new epoch after 90 s and 50 takeovers.

## Cause

Each took over from the other every few seconds, and each takeover began the 20 s wait for missing workers again. The manual's table of ports led to just that firewall.

## Fix

The time for which the other was active counts as waiting, if the statuses in the control log have the same workers as silent. Across a partition they do not, so the two sides still do not take the cluster from each other.
The table of ports has the missing links. Such coordinators still take turns, which costs a control record each time.

## Test

The simulator's `coordinators-apart`, which failed before the fix; `split-cluster` is unchanged. The script exits 0, after 23 s.

## Cost

None.
