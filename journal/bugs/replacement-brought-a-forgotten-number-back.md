# A replacement brought a forgotten number's calls back

**Found by** a tester's script on real processes, before any release had it: in a cluster whose window ends in the past, one row of a file was mended, and all calls of a number that had been forgotten since were back.

**Cause.** The forget had its date from the old file's latest call. The replay left that file out, so the date fell, and the new rows are logged after the forget.

**Fix.** A [replaced file still dates a forget](../stream-time-from-the-log.md#a-file-that-is-replaced), but no later than its replacement would have.

**Test.** `forgetting::a_replacement_brings_no_forgotten_number_back_and_takes_a_wrong_date_off_its_forget`, which failed before the fix.

**Cost.** The number's calls in the new file count if they are later than all of the old one's.
