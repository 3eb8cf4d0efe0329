# Witnesses made room behind a single checkpoint, whose damage then failed a rebuild

**Found by** an independent tester (a model), reading the fix of full disks.

**How it showed.** With disks that were low on room and one damaged object in each replica's newest checkpoint, `rebuild` failed.

**Cause.** The log is trimmed only behind two checkpoints that share no object. Witnesses asked for one.

**Fix.** They ask for two as well (`fallback_cutoff`). While any witness is low on room, leaders save further bases, since none would come once writes have stopped. At first, after a store had lost objects of every checkpoint, the two bases came a minute apart, and 11 seeds in 80 of `full-witnesses` ran out of patience. The second now follows at once.

**Test.** `witnesses_that_have_made_room_can_do_without_the_newest_checkpoint` in `faults/witness_disks/rebuilds.rs`, and the scenes in `control/scenes/kept.rs`.

**Cost.** Each leader asks the witnesses about their room once a second. While one is low and updates come, bases follow each other, and writes that stopped at the margin wait for a base in place of a delta.
