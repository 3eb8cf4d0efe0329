# A rule on two programs got a second gap after a repair

## How it showed

`rules::an_alert_outlasts_a_refill` got a gap where it expected a closing, two seconds after the refill. On a quiet machine it had passed that step by then.
By hand, with a flag every 0.2 s after a worker was killed, the stream had two gaps, and the second covered one of the 20 crossings.

## Cause

Such a rule's search walks back from the present rows, so it cannot look behind a move of buckets. It took every new term for one. But a repair with a replacement is closed by a term that moves nothing.

## Fix

The history notes a term only if some bucket has another home in it.

## Test

`history::joined::tests::it_is_a_gap_before_buckets_moved_or_where_either_program_has_forgotten`. It had begun a term with the same homes and expected a gap. It now expects none there, and the same gap after a term with other homes.
