# The nightly backup replaced a sound case with a damaged one

[Checksums](../checksums-of-saved-files.md) have superseded this fix and its tests.

**Found by** an independent tester (a model), reading the backup code.

**How it showed.** A case's or a snapshot's file was cut short. `backup --overwrite` exited 0, and deleted the only sound copy. A restore also left such a file in a place that had survived.

**Cause.** Both compared only names. So it was with the indexes of imported files.

**Fix.** Where two files of one name differ, one takes the other's place only if it can be read and has all that the other has (`tidewater_past::supersedes`). Otherwise the backup keeps its old copy, and a restore leaves the place's, and each says so. An index has a checksum, which decides.
That [kept the wrong copy](overwrite-prefers-a-damaged-case.md) if the old one was the damaged one. Comparing digests alone was rejected: a snapshot may be taken again with a lower `--min-score`, and a case be opened again at a later time.

**Test.** `a_case_a_snapshot_and_an_index_that_have_been_damaged_come_back_sound`, and `only_a_snapshot_with_all_of_anothers_rows_supersedes_it`.
