# A cluster of another name could join a log folder

## How it showed

`two_clusters_on_one_log_mix_their_graphs`. It reads the column `risk`, so it needs `TIDEWATER_PROGRAMS=fraud` now that the default program is another.

## Cause

The first name was logged and compared only for Kafka.

## Fix

It is compared for a folder too. `up` has its own local log to itself, and logs its present name, so that its folder can still be moved. A gateway also takes no write until a node that accepts its name has vouched for it, so none slips in before the comparison.

## Test

`a_cluster_of_another_name_is_refused_a_local_log`.

## Cost

A cluster that is started by hand on a log folder can no longer change its name, or its place on S3, but by a restore.
