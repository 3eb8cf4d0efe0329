# A broker that had discarded its log still counted as fit to lead, and erased the others

## How it showed

It was found by reading, and then staged. After a full stop, a broker waited because its control log had lost a file, and was meanwhile found fit to lead the updates. That log then lost a file too, just as an absent
broker led for a moment. The broker discarded the log, started, and had itself elected. All four copies went from five records to none.

## Cause

Since [elections go through an usher](late-order-elects-a-laggard.md), a broker stays fit for as long as no leader has a follower in sync. That took for granted that its own log stays as it was.
But a log that has lost files is discarded as soon as the partition has any leader, even an usher or one that is alone.

## Fix

A broker that discards a log counts as having lost it for the rest of that lull. One that reads its log again after a leader has come and gone, and finds it changed, is judged anew (`crates/io/kafka/src/keeper/broker.rs`).

## Test

`a_broker_that_discards_its_log_under_a_lone_leader_is_fit_no_more` and `a_broker_stays_fit_only_while_its_log_stays_the_same`, which both fail without the fix. In the staged scene all four copies now keep their records.

## Cost

A broker that copied from a lone leader, which then died, waits for the others' outlines again.
