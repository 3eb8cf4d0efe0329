# The nightly backup preferred its damaged case to the mended one

[Checksums](../checksums-of-saved-files.md) have superseded this fix and its tests.

**Found by** an independent tester (a model), reading [the fix before](overwrite-replaces-a-sound-case.md), which caused it.

**How it showed.** A place's first backup copied a case with one changed byte, and the operator mended the case. `backup --overwrite` kept the damaged copy, called the sound one damaged, and said to copy the damaged one over it.

**Cause.** Where neither copy superseded the other, the backup took the cluster's for the damaged one.

**Fix.** A copy is judged by its own digest where it has one: a case by its id, and an index by its checksum. A snapshot has none, nor has a case that was opened with an idempotency key. If two such copies can both be read, the one that was there keeps its name, and the other is kept under `rivals/`. Later backups and restores carry it along for as long as the file itself.
Two snapshots with the same `min_score` now count as rivals whenever their bytes differ, since equal rows say nothing of their metadata.
Refusing was rejected: one changed byte would stop every nightly backup.

**What remains.** A case's time is outside its digest, because opening it again renews that. So of two copies that differ only there, the cluster's is kept.

**Test.** `a_mended_case_replaces_its_damaged_copy_and_of_two_that_cannot_be_judged_neither_is_lost`.
