# Giving an undo up dropped acknowledged calls

**Found by** a tester, on real processes.

**How it showed.** A stream wrote into the span that an undo had freed. The replay halted, `skip` gave the undo up, and the whole batch was gone.

**Cause.** Whether a batch meets a span is decided at each reading of the log, and the file had its span back.

**Fix.** Until results show an undo, a gateway logs each batch that it has found outside the spans as one that counts, on the condition that no file changes first. So the outcome does not depend on the undo. It costs a 503 now and then while files are imported during a replay. A chunk that is not of a file has no such condition, and is still lost in that case.

**Test.** `a_store_that_has_lost_what_an_undo_needs_costs_only_the_undo`.
