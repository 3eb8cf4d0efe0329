# One analyst can use up the whole cluster's budget of marks

## How it showed

It was found by reading. In `one_analyst_uses_up_the_flags` one token flags numbers until it is refused, and another token's first flag then gets 429. Nothing is lost, and inserts go on.

## Cause

Marks have [one budget](gaps-and-marks-pass-the-memory-limit.md), and the graph does not know whose each mark is.

## What was tried

Nothing was built. A budget for each token needs every mark to carry its owner, through migrations and checkpoints. To count a token's ids instead would charge it for marks that have since been
removed, and in time lock out every honest analyst.

A gateway could keep the last part of the budget back, and give each token a small share of it. But it would forget the shares when it restarts, and each gateway takes marks on trust between supersteps,
so one token could still use that part up through several gateways. To grant every token a few marks beyond the budget would leave them with no bound.

## Fix

Marks have since come to keep their token's name. Each partition counts them by token, and its worker reports the four that have most. A token must leave room for one mark for each fifteen that it holds.
So one token gets fifteen sixteenths of the budget, the next as much of the rest, and no list of tokens is needed. A fixed share would have halved the budget of a team with one token.

## Test

`shared_budgets::a_token_that_flags_all_it_may_leaves_room_for_the_others`, in which the second token got no flag without the fix.

## Cost

A lone token is refused a sixteenth earlier. Marks from before notes were kept are nobody's.
