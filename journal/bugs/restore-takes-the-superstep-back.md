# After a restore, superstep numbers went back

## How it showed

`restore_takes_the_superstep_back`: superstep 301 became 6 at one address, and a client with its floor was told to try again for as long as the old cluster had run.

## Cause

A restored cluster counted from 1. Backups then came to carry their number, which is enough for the script. But a cluster goes on after its last backup. A client that had seen any later superstep
still went back or waited, and those numbers were used again with other cutoffs.

## Fix

A restored cluster begins 2^40 above the backup's number, or at the present in microseconds if that is more. The second passes a cluster that was itself restored from the same backup.
Tidewater's own clients also name their cluster, and get a 409 after a restore.

No restore can know the last number for certain, since the cluster that knew it is gone. A lone replica would need a million supersteps a second to outrun the leap. Several take a thousand numbers for each record, so they
would need a billion records since the backup, or, in a cluster that is restored twice from one backup, a thousand records a second between the two restores. The cutoff does go back if the backup lacks updates, and only the cluster's id says so.

## Test

`a_restored_cluster_passes_every_superstep_that_was_shown_even_after_the_backup` in `crates/tidewater/tests/api/restore.rs`.

## Cost

A restored cluster's superstep numbers have 16 digits.
