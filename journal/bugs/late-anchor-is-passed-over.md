# A lost write that only the store knew of was passed over if its anchor came late

## How it showed

[A second reading of the tests](../check-of-adapted-tests.md) found that no scenario had the store as a lost write's only witness, speaking after the cluster had gone on. Release 0.1.0 had four.
In the new one, `late-store`, the coordinators' disks go back with the log, and the store is out at the start. The cluster never halted in 12 seeds of 40. In 8 of those nobody even logged the loss.

## Cause

A witness compares an anchor with its chain of recent checksums. After a restart, and after it has found a loss, that chain begins at its own last anchor, which may be only 64 records long.
An older anchor was answered with `TooOld`, which counted as agreement.

## Fix

The witness reads such an anchor's last record from the log. If that is trimmed or damaged, it goes by its own copy, or else by what the other witnesses have read there. Only a record that nobody has any more counts as agreement. The collector compares the logs with the store before it trims.

## Test

`a_loss_that_only_the_store_knows_of_halts_the_cluster_however_late_that_returns`, a planted bug, and `an_old_anchor_whose_record_the_log_cannot_give_is_compared_with_the_witnesss_own_copy`.
