# The upgrade from 0.1.0 did not look for writes of which only workers' disks knew

**Found by** the author (a model) of [the witnesses](../anchors.md).

**How it showed.** If the store was out before the upgrade, and both logs then went back, nothing noticed the loss.

**Cause.** That release left receipts with workers while the store was out, and witnesses read only the store's.

**Fix.** A worker names such a write to the witnesses, as a gateway names its last, and deletes the receipt once most have found it. A loss halts the cluster.

**Test.** `a_write_of_which_only_a_receipt_of_the_first_release_on_a_workers_disk_tells_is_looked_for` in `api`. It plants the receipt.

**Cost.** One listing at a worker's start. A cluster that has accepted any loss is not held to these receipts.
