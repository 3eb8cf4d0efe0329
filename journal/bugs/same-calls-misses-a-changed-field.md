# One changed field in a thousand went unnoticed

**Found by** a tester, on real processes.

**How it showed.** A file that corrected a cell exited with 0 under `--same-calls`, and changed nothing.

**Cause.** The index kept ten bits of a call's fields.

**Fix.** Version 3 of a leaf has the exact weight, or a hash of 52 bits. That takes 8 more bytes a row for files with fields or large weights. Older leaves are compared as before.

**Test.** `any_change_of_a_weight_or_a_field_shows_and_the_second_version_knows_only_summaries`.
