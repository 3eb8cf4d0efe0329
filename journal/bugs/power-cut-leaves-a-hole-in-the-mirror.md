# A power cut left a hole in the control log's mirror for good

## How it showed

An independent tester (a model) found it, while recording clients under kills and power cuts. Later damage to the first file at that place stopped the cluster.

## Cause

The mirror is not synced as a rule, and the next writer padded a short one with zeros.

## Fix

[The files are mended from each other](control-file-cut-short-stops-the-cluster.md) whenever the log is opened, which follows every power cut. That fills holes which earlier builds left too.

## What else was tried

Mending at each descriptor's first write was dropped on paper: readers open descriptors all the time, and it would miss full segments.

## Test

`mirror.rs` in the `storage` tests harms one file in each of six ways, opens the log, and then harms the other in each.

## Cost

As there.
