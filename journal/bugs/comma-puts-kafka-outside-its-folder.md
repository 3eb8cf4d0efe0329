# A comma in `--dir` put Kafka's data outside that folder

## How it showed

In `kafka_keeps_its_data_outside_its_folder`, `kafka node` with a folder below `calls,2027` formatted other folders, where no copy of `--dir` and no check for a lost disk
would look.

## Cause

The path goes into `log.dirs`, which is a list, and has no escape for a comma.

## Fix

A node refuses a folder whose path has a comma or a line break, or is not UTF-8, before it writes its settings or runs Kafka.

## Test

`node::tests::a_folder_that_kafka_would_take_for_another_is_refused_before_anything_is_written` also requires that other odd names pass. It was seen to fail without the
check. The script exits 0, and `up --log kafka` refuses such a folder too.

## Cost

Such folders cannot be used for Kafka. `up` has made its own files inside `--dir` by the time that it refuses.
