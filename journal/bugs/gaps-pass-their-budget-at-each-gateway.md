# A source can pass its budget of gaps once for each gateway

## How it showed

The documents admit it. In `gaps_pass_their_budget_at_each_gateway` the worker is frozen, and two gateways let a source with a budget of 20,000 open 40,000 gaps. One gateway alone lets it open 20,000.
Nothing that was acknowledged is lost: the leader only keeps more gaps than the setting says.

## Cause

Only the leader knows a source's gaps. A gateway takes a budget's worth on trust between two supersteps, so that writes need not wait for the leader, and knows nothing of what other gateways take.

## What was tried

Nothing was built. A gateway cannot take a share of the budget, since the cluster keeps no list of gateways. To ask the leader before each write would stop calls in every recovery, and writes that are
judged at the same moment would still pass together. The leader cannot refuse afterwards, since what is logged has been acknowledged. An exact limit needs gaps to be reserved by a logged record first.

## Fix

All gateways' writes meet in the log. Once a gateway has taken a sixteenth of a budget since the last superstep, it reads the log from that cutoff, and counts the gaps that all of it makes. If those pass the budget, the write waits for the leader.
The ids are merged and not just counted, so a source that deals them out between gateways is not held back. Taking each unread record for a full batch would have needed no reading, but would have stopped honest single calls in every recovery.

Each further gateway can still add its sixteenth, and what it is appending at that moment.

## Test

`shared_budgets::a_source_has_one_budget_of_gaps_at_all_gateways_while_supersteps_stand_still`, which failed without the fix.

## Cost

A writer whose ids come in thousands of separate runs between two supersteps has its gateway read the log. Not timed.
