# A coordinator that left while the workers were down never freed what it had then

**Found by** an independent tester (a model), trying to break [the fix of a returning coordinator's backlog](returning-witness-fills-its-disk.md).

**How it showed.** Three disks had 40 MiB each. One coordinator went down during an outage of the workers, with its disk near the margin, and returned much later, as another was lost. Its disk filled, and no write was taken for the 90 s watched, though checkpoints held all of its old records.

**Cause.** An anchor reaches back to the last declaration, so this one covered the whole outage. A witness kept all that its anchors cover until it had synced newer ones. That takes room for the log's last 64 records, which are never spilled.

**Fix.** Of its anchors' updates, a witness keeps those that an anchor at the same place would cover now: the last 64, and all from the last declared record on. The others go only once checkpoints or `spilled/` hold them, and only while both logs are sound, so a rebuild lacks nothing. The anchors themselves stay. A restart compares the log with the records that are left and with the declaration, as it does after any sync.

**Tests.** `a_witness_that_left_while_the_worker_was_down_frees_what_it_had_then`, in `faults/witness_disks/rebuilds.rs`, which gave up waiting for a write without the fix. `old_anchors_keep_their_last_records_and_all_that_no_superstep_has_declared`, in `witness/trimming.rs`, checks what must stay.
