# A full disk of the active coordinator stopped collection, and then all writes

Found by an independent tester (a model), reading the code of the witnesses and of trimming.

## How it showed

It stayed active, with `coordinator_collection_failing` at 0. The control log got no snapshot, so the other two disks filled.

## Cause

Its witness stops reading at 64 MiB unsynced, and the collector waited for that witness with no limit.

## Fix

That wait has a limit. Every coordinator checks every 5 s that its disk has what it had read at the check before, which covers a full disk, a hung one and a witness in doubt. One that fails twice makes way for one that has passed twice (`fitness.rs`).

This is the last part of its standing, and no part of its readiness: if all were unready, nobody would take over from one that died.

## Test

The scenario `spared-witnesses`.

## Cost

A coordinator's standing has a new field.
