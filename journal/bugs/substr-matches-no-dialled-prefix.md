# `substr(dst, 1, 3) <> '+44'` counted every call as foreign

**Found by** a tester, with `substr_of_a_number_matches_no_dialled_prefix`.

**Cause.** An id has no plus or leading zero. `LIKE` and `starts_with` refused such a prefix, and `substr` gave plain text that could be compared with anything.

**Fix.** The first digits of a column of ids cannot be compared with a text that begins with `+` or 0, by any operator, `IN`, `BETWEEN`, `LIKE` or `CASE`.

**Test.** `a_substring_is_text_that_keeps_its_zeros_and_mixes_with_other_text`. The random comparison with DuckDB allows up to nine of its 500 queries to be refused so.

**Cost.** A stored rule with such a comparison can no longer be followed, and `rule list` says why.
