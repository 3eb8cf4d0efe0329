# Calls were skipped for a half-imported file

**Found by** a tester, on real processes.

**How it showed.** An import was killed between two runs of its rows. A feed then left out calls that the file never sent.

**Cause.** A file was unfinished only while claimed rows were missing. Writes over HTTP did not wait at all.

**Fix.** A file is unfinished until all its rows have come, or an operator has closed their ids. An importer that takes its turn away closes up to a round number, which tells the two apart. The gateway answers 503 to a write that would skip such a call, which costs each skipping write one look at the end of the log. A write that is past that check as the file makes its first claim is still skipped, and the import must then be finished.

**Test.** `no_call_is_skipped_for_a_file_that_has_rows_left_to_claim`.
