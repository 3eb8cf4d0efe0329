# Old or stale disks shut out the ones that had every write

## How it showed

Two scripts of a tester, who followed the manual. In `one_old_disk_shuts_out_four_newer_ones`, four newer disks were put back and yielded to the one old disk.
In `accept_loss_takes_a_stale_log`, three empty disks and a stale one elected the stale log before the whole one had started.

## Cause

Voters elected before anyone had looked at the anchor, so the shorter log got the later term. And an empty disk that was vouched for counted after two seconds, whoever had yet to start.

## Fix

A voter that is not sure backs only a log with the anchor, and does not wait for a longer one that lacks it. An empty disk counts under `--accept-loss` only once every seat is up, which also keeps writes that the store has not heard of.
So a machine that is gone must be replaced by an empty one first. [The design](../two-histories.md) has the other costs.

## Test

`operations/seats/going_back.rs`, and the scenes of the log's `going_back.rs`.
