# While a retirement waited for room, a restart stopped all results

Found by an independent tester (a model), reading the coordinator's code.

## How it showed

Worker b was retired, and stayed since a lacked room. After a restart of a no epoch began, though both were well.

## Cause

A retired worker was never chosen, and lasted only as long as its epoch. The waiting retirement also counted as a fault, which hid every other reason for a change.

## Fix

Retired members are the last resort of `Roster::choose`, one at a time. A retirement is now an improvement like any other: it waits for a recovery to end, and takes no new epoch that could not load. A second tester found that a waiting retirement still kept the spare out, so it no longer lowers the number that stand-ins make up.

## Test

The simulator's `waiting-retirement`, and `retired_workers_stay_through_restarts_for_as_long_as_they_are_needed_and_no_longer`.

## Cost

While the leader's retirement waits for the store, no worker joins. That is open: see `a_worker_joins_while_the_leaders_retirement_waits_for_the_store`.
