# Damage in an older segment of each witness fails a rebuild

**Found by** an independent tester (a model), reading the witnesses' code.

**How it showed.** With one bad sector on each coordinator's disk, each in another segment, `rebuild` exits with 1, though every record has two sound copies.

**Cause.** A start reads only the newest segment, and the rebuild gives up a whole disk at its first damage.

**Fix.** A read steps over damage, also over a lost header or a sector that the disk cannot read, so it costs only the batches that were struck (`witness/salvage.rs`). A disk whose last batch is damaged is no part of a rebuild's majority, but still gives what it has. Each witness rereads what a rebuild would need, at its start and then for ever, and fills any gap from the log (`witness/scrubbing.rs`). The records go into files of their own.

Setting the disk aside and copying anew was rejected on paper. It gives up every sound record for one bad one, and the log may have damage too.

**Test.** `disks_that_are_all_damaged_in_different_places_rebuild_the_logs_between_them` and `each_witness_mends_its_own_damage_so_that_all_can_lose_the_same_records_in_turn` in `faults/witness_disks/rebuilds.rs`. A test of the disk zeroes every stretch of every segment in turn. No test makes a disk fail a read.

**Cost.** A witness spends under a hundredth of its time rereading, unless a pass takes over six minutes, and never more than about a tenth.
