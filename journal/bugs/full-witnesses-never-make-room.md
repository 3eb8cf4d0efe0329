# Witnesses whose disks had filled never made room again

Found by an independent tester (a model), reading the code of the witnesses and of trimming.

## How it showed

An outage of the store filled the coordinators' disks. A minute after the store was back, writes still got 503.

## Cause

A witness freed space only behind the oldest of three bases. New bases need updates and supersteps, and both need room on the witnesses.

## Fix

Writes stop at a margin, and a filling witness trims behind the newest whole checkpoint. [Making room](../making-room.md) has the design and the attempts that failed. An alert fires while a disk fills.

## Test

The scenario `full-witnesses`, and `faults/witness_disks.rs` on real file systems.

## Cost

A fifth of each coordinator's disk, or 512 MiB if that is less, takes no writes. Each sync is followed by a `statvfs`. Votes and motions have a new field.
