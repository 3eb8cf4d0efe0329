# A gateway that was left behind by a move acknowledged writes that were never applied

## How it showed

`gateway_left_behind_takes_writes`: the cluster moved to a copy of its logs and to new addresses, and kept its store. A gateway that was left running acknowledged a write into the old logs.

## Cause

It asked only the coordinator and the leaders that its own control log named. Their silence looked like an outage, through which it takes writes.

## Fix

The store is a witness too (`reader/store_witness.rs`). When no coordinator has agreed with the gateway for three seconds, a write or a read without a floor first has the store's milestones compared with the control log.
If that lacks one at its true end, the gateway refuses and is `cut_off`, until a coordinator agrees with it again. A leader's word does not spare the look, since a leader may have been left behind too.

A write that is acknowledged before the moved cluster has stored its first milestone, or within three seconds of a look, is still lost. It is noted in the store as a waiting write, and the moved cluster's coordinators stop on that note
unless their own log has noted a higher position. If the store is copied too, nothing can tell: that is [still open](what-the-checks-of-the-logs-miss.md).

## Test

`a_gateway_that_hears_nobody_takes_writes_until_the_store_shows_that_the_cluster_has_moved_on`, and `a_store_that_never_answers_delays_one_write`.

## Cost

There is none while a coordinator answers. Otherwise a busy gateway lists the milestones every three seconds, and requests wait for that for at most a second. A store that is down stops nothing.
