# A Kafka node that was between two processes was missing from `cluster.json`

## How it showed

`kafka_dies_with_the_supervisor_and_resumes_without_one_disk` failed once, within three seconds of killing a broker. Only the report on the cluster was kept, and not the test's own words.
At that point the test looks the broker up in `cluster.json`, and fails at once if it is not there.

## Cause

The supervisor listed only nodes that had a process. When Kafka ends, its keeper forgets the process, reads the end of `kafka.log` for the reason, and only then makes the next. A report that was written
in between lacked the node. The same held for up to a second after a disk was wiped.

With a pipe in the place of `kafka.log`, which holds the keeper at that point, the broker vanished from the report. That shows the fault, but does not prove that it was this test's.

## Fix

A node stays listed with its latest process until it has another, as workers and gateways do.

## Test

`a_node_between_two_processes_stays_listed`. With the pipe, the broker now stays in the report.

## Cost

The report can name a process that has ended: for a moment as a rule, and for as long as a node has no disk that works. Nothing signals a process by that id but `bench --faults`, and an operator.
