# `backup --overwrite` deleted the last copy of an index

**Found by** a tester of the operator's tools, with `overwrite_drops_the_only_indexes`. The store had lost an imported file's index, and the next nightly backup replaced the one that still had it.

**Cause.** A backup copied the indexes that the store listed, and doubted only a listing that failed.

**Fix.** The new backup keeps the old one's indexes that it lacks, until their calls are a window older than the latest index's.

**Test.** `overwrites::an_index_that_the_store_has_lost_stays_in_the_backup`.

**Cost.** The index of a file that has been undone stays in such backups too, and without a window for good. Another `--out` starts without it.
