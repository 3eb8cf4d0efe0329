# A bit that changes in memory is served by a lone replica, and can hide a subscriber in any

## How it showed

In `lone_replica_serves_a_spoilt_score`, one bit of a score is changed in the only worker's memory, and reads give 488 for 1000. In `spoilt_index_hides_a_subscriber`, one bit of an id is changed in
the workers of two replicas, and a lookup of that flagged subscriber gets a 404. Both break P13 of [the audit](../../docs/audit.md), by which lookups are exact.

## Cause

[Seals](spoilt-result-is-served-without-end.md) are kept only with several replicas, and only beside rows. A lookup that misses in the index reads no row, so it checks no seal.

## What was tried

Both were reproduced, and nothing was built. `Sealer::new` could turn the seals on for a lone replica too, for four bytes a program in each copy of each vertex, which the tests of memory would have to allow.
For the index, a miss could check the seals of the rows that it passes in its run of buckets. That would find a changed id, but not an emptied bucket.

## Test

Both scripts exit 1.

## Cost

None.
