# The index of an imported file is kept after its calls have left the window

## How it showed

`indexes_outlast_the_window` imports four files, each ten windows after the last. The graph then has the calls of one, and the store the indexes of four. Every backup copies them.

## Cause

It came with [the index](rows-from-the-middle-count-twice.md), which nothing deletes. Without a window it is needed for good.

## What was tried

Importers no longer read or store the index of a file whose calls have all left the window, so such an index may be deleted, by hand or by a rule of the bucket's. Deleting one that is needed causes a refusal, and never a wrong count.

A collector was not built, though one is possible. Only the leader knows each file's times, and a key does not hold them. A file that grows keeps its keys, so a collector could delete the index that had just replaced an old one.
Keys with the file's latest time in them would settle both, but growth would then leave orphans in a cluster without a window.

## Fix

The objects of [the exact index](../exact-imports.md) are in the order of time, and each name begins with the latest time in it. A gateway deletes those that have left the window whenever that has moved by a step.
An hourly sweep deletes what growth has replaced, and the segments of release 0.1.0 once their files have left the window.

## Test

`indexes::indexes_are_deleted_once_their_calls_have_left_the_window`, in `api`, is the script, but waits for the collector. The sweep has a unit test in the gateway's `indexes.rs`.

## Cost

Each gateway lists the indexes once for each step of the window, and once an hour. The sweep also reads one small object for each two million rows.
