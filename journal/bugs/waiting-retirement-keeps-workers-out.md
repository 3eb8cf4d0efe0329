# While the leader's retirement waited for the store, no worker joined

Found by a developer (a model), reading the rules of membership.

## How it showed

With the store down and the leader retired, a new worker stayed out.

## Cause

All changes of workers were made together, and the leader's leaving takes a new epoch, which needs the store.

## Fix

If the whole change cannot be made, the coordinator tries it with the leader kept, and then with every retired member kept.

## Test

`a_worker_joins_while_the_leaders_retirement_waits_for_the_store`.

## Cost

None.
