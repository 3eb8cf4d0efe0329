# With two machines under one broker's id, the wrong one was elected and erased the log

## How it showed

It was found by reading, and then staged in two ways.

1. A process with an empty disk had the id, and was paused. After a full stop the machine with the sound disk was found fit, and the other woke before it could register. Its keeper had that one elected, and every copy went from five records to none.
2. A machine with an old copy of the disk was paused between its start and Kafka's registration. The first returned, and was the last leader at a full stop. The copy woke, Kafka elected it, and the replicas in sync went from five records to one.

## Cause

A keeper made sure that its start was the latest under its id, but not that the process which Kafka knew was its own. And what it had checked before the start was trusted however late Kafka registered.

## Fix

A keeper has its broker elected only if that registered after the keeper let it start, and with its disk. It [holds Kafka](file-lost-as-kafka-starts.md) until it has seen such a registration while its start is still the latest,
and ends Kafka if another start comes first (`crates/kafka/src/keeper/broker.rs`). A process that has registered cannot inherit another's standing, since any later registration ends its own.
Brokers with an empty disk are now held too, if their id is registered.

## What was tried

One case is left, which `paused_twin_of_a_broker_is_elected` shows. The very first start of an id is not held, so a machine that is paused just then is ended only if its keeper wakes in time.
Holding those too would close it, but would make every new cluster wait for its keepers, and was left out for that reason.

## Test

`a_keeper_has_no_process_elected_but_its_own` and `a_process_serves_only_if_it_registers_before_another_start_under_its_id`, which both fail with the fix undone. Both staged scenes now keep every record.

## Cost

A restarted broker serves only once its keeper has read the controllers' log after the registration. One that has loaded its logs and is not registered a minute later is started again.
Two machines that start under one id can keep ending each other's process until one is stopped.
