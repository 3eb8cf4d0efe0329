# A late voter hid logs that had gone back

## How it showed

A tester's script, `late_voter_hides_logs_that_went_back`. Four disks went back, and the cluster halted. The fifth returned, the halt ended, and an anchored write was gone.

## Cause

The four elected a leader in a term that the lost history had used. Raft took equal terms for equal records, so the fifth put their later records after its own. Its coordinator found the anchor in that copy, and vouched for all.

## Fix

Part of each term is drawn at random, and disks that lack the anchor elect nobody. [The design](../two-histories.md) has the options and the costs.

## Test

`a_late_voter_never_splices_its_records_onto_those_of_old_disks`, `old_disks_halt_and_add_nothing_so_one_newer_disk_brings_every_write_back_however_late`, the random histories and the model.
