# A leader or a coordinator that could not append was never replaced

## How it showed

`mute_leader_is_never_replaced`: no update showed for 75 s, and nobody was left out. `mute_coordinator_is_never_replaced`: a lost worker was not replaced, while a sound standby looked on.

## Cause

A leader's check of the logs only read them. A standby asked only how many workers the active coordinator heard.

## Fix

A leader whose last append failed tries another, and is sick with `no_logs` if it fails and a peer's succeeds. A leader that has no peers asks the coordinators, so a spare can take its place.

A coordinator whose last append to the control log failed counts no workers, and is not ready, so the standby takes over. One that cannot append to the update log, and so cannot call meetings, yields to one that
can and hears as many workers. Each tries a failed log again once a second.

## Test

The simulator's `mute-leader` and `mute-coordinator`, which failed before the fix. The first also requires that a log which refuses everyone costs no epoch. Both scripts exit 0.

## Cost

An outage of a log may change which coordinator is active, which ends no epoch. Requests and responses between nodes have new versions.
