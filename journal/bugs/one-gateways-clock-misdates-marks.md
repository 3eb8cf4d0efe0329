# One gateway's clock misdated marks

## Who found it

An independent tester (a model), checking its record of clients' requests against the promises.

## How it showed

A gateway whose clock was 30 days behind knew the present, but its flags were shown as set 30 days ago.

## Cause

Marks, audit lines and evidence were dated by the gateway's own clock.

## Fix

All three use `AuditLog::now`, which is the time that the cluster's clocks agree on, if they do.

## Test

`clocks::a_gateway_whose_clock_is_a_year_ahead_dates_and_judges_calls_by_the_clusters`.

## Cost

None.
