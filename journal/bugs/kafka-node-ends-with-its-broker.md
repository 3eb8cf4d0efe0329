# `kafka node` ended with a broker that gave up, and left the cluster a broker short

## How it showed

`partitions::brokers_and_controllers_are_cut_off` and `partitions::brokers_are_cut_off_one_way` each failed once in CI, where they "gave up waiting for writes" at their first cut.
`lose-a-registration` forces the same words at the same lines, by dropping the answers to one broker's registration for 16 s. CI's own logs are gone, so it is not proven that this is what happened there.

## Cause

On a busy machine a broker's registration can be committed without the broker hearing so. It gives up and exits, but it has been counted, so the topics are made on four brokers of which three run.
`tidewater kafka node` ended with it, and nothing started it again. Three brokers take writes, until the first cut leaves two. A longer limit for registering only made that rarer.

## Fix

The command starts Kafka again whenever it ends, after a pause that doubles from half a second to ten, and says why it ended. Kafka exits with 1 whatever the reason, so `crates/io/kafka/src/ending.rs` reads
that process's part of the log. A disk that is refused, or a setting that can never work, ends the command with the reason.

A fault test that fails now ends its output with the nodes that have ended and each broker's view of the leaders and in-sync replicas, and `cargo xtask test` repeats those reports in its last lines.

## Test

`slow_kafka::a_broker_that_gives_up_on_its_controllers_is_started_again_until_they_come` and `slow_kafka::a_setting_that_can_never_work_or_a_missing_disk_ends_the_command_with_the_reason`, in `operations`.

Both failed on the binary without the fix. `lose-a-registration` exits 0 for both partition tests, and so does a copy that drops the answers for 50 s, past the present limit for registering.

## Cost

Whatever runs `kafka node` no longer sees Kafka's process end. A bad setting that Kafka reports in words which `ending.rs` does not know is tried again for ever, with the reason printed each time.
