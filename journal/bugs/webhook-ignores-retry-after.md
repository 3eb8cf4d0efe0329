# A webhook's `Retry-After` was ignored

**Found by** a tester. Each refused record came six more times within the 12 s that the webhook had asked for.

**Cause.** The feed kept only an answer's status.

**Fix.** It waits for those seconds or until that date, for at most an hour.

**Test.** `rules::proof::a_webhook_is_left_in_peace_for_as_long_as_it_asks`.

**Cost.** Later records wait too.
