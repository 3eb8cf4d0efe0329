# Damage in an older segment of each witness fails a rebuild

**Found by** an independent tester (a model), reading the witnesses' code.

**How it showed.** With one bad sector on each coordinator's disk, each in another segment, `rebuild` exits with 1, though every record has two sound copies.

**Cause.** A start reads only the newest segment, and the rebuild gives up a whole disk at its first damage.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/damaged_segment_is_never_mended.py), which is expected to fail.
