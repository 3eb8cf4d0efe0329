# A change of coordinators that was given up stayed in force

Found by an independent tester (a model), reading the rule for coordinators' starts.

## How it showed

C of A, B and C was down, and D was started with the list A, B, D. D was switched off again, and every node was restarted with the first list. Health said `running`, and the loss of A then stopped all writes.

## Cause

A and B had unchanged settings, and asked for nothing. C counted as replaced, and took its list back only if every logged witness had gone. The [rule against stale settings](../who-decides-settings.md) had brought this in.

## Fix

Every coordinator whose list is not the logged one asks the others for theirs. The logged list is abandoned if no running witness has it, most of them have the asker's, and those that it dropped are running. That counts after 10 s, or at once for a coordinator that has not seen the list upheld since it started. A new record, `Relist`, brings back the list and no other setting, since the asker's file may be stale. It also covers coordinators that were only added, and needs no restart.

A second tester found that one of two is never most, so it is also enough that every former coordinator runs with the former list. If under half of the new list remains, the handover still waits for those that were switched off, since only they may have some anchors.

Going by D's absence alone would let a replaced machine take the list back whenever its successor is down.

## Test

The simulator's `abandoned-coordinator`, and the table in `coordinator/src/recall.rs`.

## Cost

One new control record and one new request. While lists differ, a coordinator asks each other one once a second.
