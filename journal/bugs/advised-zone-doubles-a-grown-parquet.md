# The advised zone doubled a Parquet export that had grown

## Who found it

An independent tester (a model), trying the upgrade steps.

## How it showed

After an upgrade, a job was told to name the zone of its local times. With the true one, 150 rows counted as 250 calls.

## Cause

The earlier release had read them as UTC. In another zone they are other calls, and a Parquet file that has grown has none of its sampled lines.

## Fix

A new Parquet file with a zone is also read as UTC, by today's rules and the earlier ones, if a known file's times lie within its own. If it then begins with a known file, it is refused.

## Test

`whole_imports::a_parquet_file_that_was_read_as_utc_and_has_grown_is_refused_in_another_zone`.

## Cost

Such a file is read twice more. One that only overlaps a known file is not noticed.
