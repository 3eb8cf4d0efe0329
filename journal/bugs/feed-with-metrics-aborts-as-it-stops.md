# A feed with `--metrics` could abort as it stopped

CI found it, in one run of `feeds::remedies::a_lost_end_stops_a_feed_and_its_remedy_counts_every_partition_once`.

## How it showed

A feed that should have exited with 78 panicked with "A Tokio 1.x context was found, but it is being shutdown". A supervisor would have restarted it.

## Cause

A feed serves its metrics on a thread of its own, with the command's runtime. That runtime was shut down as the command returned, and a connection's timer, or the pause after a failed `accept`, then panicked. An importer's reading threads could do the same after an error.

## Fix

No command's runtime is shut down. It ends with the process, as a worker's already did.

## Test

`commands::tests::a_thread_that_outlives_its_command_keeps_its_timers`, which fails with that message without the fix.
