# Two tests could not see the guards against wrong clocks being undone

## How it showed

With a gateway using its own clock, every test passed. So did the test of a short window with the guard back at an hour, whatever the window.

## Cause

No test ran a real gateway with a wrong clock, and the other took its limit from the product's own `clock_lead_max`.

## Fix

`api` has a test that starts a gateway whose clock is a year ahead, and one that holds a window of 3,000 s against the literal 300 s. The simulator works its limit out for itself.

## Test

I undid each guard in the gateway. With its own clock, `clocks::a_gateway_whose_clock_is_a_year_ahead_dates_and_judges_calls_by_the_clusters` failed. With a lead of an hour,
`clocks::a_call_may_be_early_by_a_tenth_of_a_short_window_and_no_more` failed. `one_gateway_clock_empties_graph` and `short_window_emptied` exit 0.

## Cost

None.
