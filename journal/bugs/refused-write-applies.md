# A write that got 401 could still apply

**Found by** an independent tester (a model), who [revoked a token during a write](python-denies-a-write-that-applied.md). At first only the clients were changed, and the promise was narrowed.

**Cause.** A revocation answered every waiting request with 401, even one whose record was in the log. Reading found two more such answers: a 410 from a log that was trimmed as a logged write was confirmed, and a 412 for an order that had been carried out and was overtaken just afterwards.

**Fix.** `Refusal::in_doubt` makes a 503 that says that the outcome is unknown. It is used for whatever fails once an append has begun, and for a write or an order that a revocation interrupts. The retry then gets 401.

A flag on each request could tell a write that is still being checked from one that is on its way. But every route that changes something would have to set it, so the rule goes by the method and the role. The clients still doubt a 401, since older gateways give it.

**Test.** `security::a_write_that_is_logged_and_then_fails_says_that_its_outcome_is_unknown` got 401 on the old build. The 410 and the 412 have none.

**Cost.** A write that a revocation interrupts before it is logged is called doubtful too.
