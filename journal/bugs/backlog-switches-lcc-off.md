# A mere backlog could switch `lcc` off

Suspected by a developer (a model), and shown by another, reading [the budget for chosen calls](chosen-calls-stall-every-program.md).

## How it showed

Of 200,000 new pairs in one superstep, one in ten joined two firms with thousands of customers. That is under the 256 probes that each pair was allowed, and yet `lcc` was switched off "for a chain or clique". This was in memory. A cluster computes so large a backlog incrementally only if it has over three million edges.

## Cause

A cheap pair's allowance only paid off what had been spent before it, so it was lost if the costly pairs came last. The price was also fixed, so in a dense graph any long backlog passed it.

## Fix

The whole allowance is granted as the superstep begins. Each end of a changed pair gets 256 probes, or twice what a pair has cost since the last full run began, if that is more.

## Test

`a_backlog_of_calls_that_are_cheap_on_average_leaves_triangles_on_beside_a_score` and `costly_calls_may_pile_up_only_in_a_graph_where_they_are_usual`.

## Cost

Chosen calls can hold a score up for longer before the program is switched off, in proportion to the calls that come with them. A backlog that is far costlier than its graph's calls have been still passes for chosen calls.
