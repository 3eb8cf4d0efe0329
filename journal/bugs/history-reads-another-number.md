# `history` took a national number for another subscriber's id

Found by two independent testers (models), using the commands as an analyst would.

## Cause

`history` has no cluster to ask for the region, and snapshots did not record it.

## Fix

A snapshot's metadata has the `region`, and `history` reads by the newest one's. As on a route, digits that are the id of a known subscriber name that subscriber, and here the snapshots stand in for the graph. The output names the id.
Older snapshots open as before. If none of them has the digits as an id, and those could be a national number, the command asks for a `+` or `--region`.

An independent tester (a model), reading the first fix, found that `--at` changed the reading, and that `4407400123456` was left as an id. Both are mended. So is [the reading of an id with a low score](history-and-route-mean-different-numbers.md).

## Test

`history_reads_a_number_as_its_cluster_did_and_no_snapshot_replaces_a_fuller_one` fails on the release.
