# An import's leap kept no old graph

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

A day's file from the wrong month ended all 70,000 edges, and the status had no `position_before_leap`. Neither had it after `confirm-time` released a stray call.

## Cause

A leap was noted only where waiting calls were released on evidence.

## Fix

Every call moves stream time through `Judge::move_to`, which notes the leap. One that `confirm-time` brings about is kept until the next confirmation.

## Test

`wrong_dates::a_leap_keeps_the_graph_before_it_by_every_way_in_though_its_dates_span_a_window`, and `a_leap_that_an_operator_brings_about_is_kept_until_the_next_confirmation`.

## Cost

An honest import across a long gap now keeps the log, and raises the alert, until the time is confirmed. So may a file that spans days in no order.
