# Scattered wrong dates emptied the graph

## Who found it

An independent tester (a model), reading the code of the window.

## How it showed

A replay of 400,000 calls had 1,600 more, dated at random in the next month. About 400 edges were left, and no old graph was kept.

## Cause

All waiting calls were weighed against only what the next step ended, and anew for each step. A leap was noted only if one step ended half of the graph.

## Fix

[One rule](../leaps.md#one-rule-counted-from-every-starting-point) sums from every recent starting point, and a wrong date among right ones is no evidence. The same replay now leaves 348,376 edges.

The leader holds only 30,000 calls back, which wrong dates in a large replay would reach. So from 15,000 on, gateways refuse a batch's few stray dates by their row, and a feed sets them aside.

## Test

`leap_guard::patterns` and `wrong_dates::random_patterns_of_wrong_dates_leave_most_of_the_graph_by_every_way_in_however_often_they_are_sent` draw patterns from seeds. `wrong_dates::stray_dates_are_refused_before_so_many_wait_that_they_would_count` covers the limit, and `an_earlier_builds_log_and_checkpoint_keep_their_rule_until_this_build_writes` the stored data.

## Cost

The update log has three new kinds of sender, and checkpoints have version 9. Until a stream is live, each call costs the leader a look-up in a small map. That was not timed.
