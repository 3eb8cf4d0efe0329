# In SQL, a number with a plus and no quotes was not read as routes read it

**Found by** an independent tester (a model), reading the code of literals.

**How it showed.** `src = +5215512345678` and `src = +4407400100777` gave no rows, though writes take those very texts.

**Cause.** The plus was arithmetic, so the digits stayed a plain integer, with their mobile prefix or their zero.

**Fix.** Where a subscriber is expected, the plus belongs to the number's text.

**Test.** The table in `crates/serve/query/src/tests/literals.rs`, which failed on a first fix that missed the left of a comparison. The tester's script showed the failure.
