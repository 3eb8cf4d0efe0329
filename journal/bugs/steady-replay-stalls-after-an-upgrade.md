# A steady replay stalled after an upgrade

## Who found it

An independent tester (a model), taking random operator's actions against its own model of the window.

## How it showed

A replay of one call a second was upgraded from 0.1.0. A window later, all of its calls began to wait.

## Cause

That release counted no calls, so the guard assumed 300,000, which a thin stream could not pay for.

## Fix

It assumes one call for each id that has been seen, up to that number. Spreading the 300,000 over the window, which came first, would still have stalled a thinner stream. The graph's own size will not do, since it is not known at every position of the log.

## Test

`a_thin_replay_goes_on_from_records_that_were_not_dated`.

## Cost

Closed and reserved ids count too. So a replay of under 3,000 calls a window that has those can still need `confirm-time`.
