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

## Test

The script exits 1, and its control 0.

## Cost

None.
