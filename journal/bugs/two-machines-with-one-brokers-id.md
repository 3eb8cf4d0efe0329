# With two machines under one broker's id, the wrong one was elected and erased the log

## How it showed

It was found by reading, and then staged in three ways.

1. A process with an empty disk had the id, and was paused. After a full stop the machine with the sound disk was found fit, and the other woke before it could register. Its keeper had that one elected, and every copy went from five records to none.
2. A machine with an old copy of the disk was paused between its start and Kafka's registration. The first returned, and was the last leader at a full stop. The copy woke, Kafka elected it, and the replicas in sync went from five records to one.
3. A machine was paused at the very first start of its id, and its Kafka woke before its keeper, after a full stop. Every copy went from one record to none (`paused_twin_of_a_broker_is_elected`).

## Cause

A keeper made sure that its start was the latest under its id, but not that the process which Kafka knew was its own. And what it had checked before the start was trusted however late Kafka registered.

## Fix

A keeper has its broker elected only if that registered after the keeper let it start, and with its disk. It [holds Kafka](file-lost-as-kafka-starts.md) until it has seen such a registration while its start is still the latest,
and ends Kafka if another start comes first (`crates/io/kafka/src/keeper/broker.rs`). A process that [knows that it has registered](broker-that-missed-its-registration.md) cannot inherit another's standing, since any later registration ends its own.
Every start is held so, even the first of an id. One with no log to check may pass as soon as it has registered, so it seldom waits at all.

## Test

`a_keeper_has_no_process_elected_but_its_own`, `a_process_serves_only_if_it_registers_before_another_start_under_its_id`, and `the_first_start_of_an_id_is_held_until_it_has_registered_and_no_longer`, which all fail with the fix undone. The staged scenes now keep every record.
The third's script could not end with 0, since it waited for an answer from the process that is now held. It was rerun with that keeper let go at the end, and with every replica required to have the record. It then ended with 1 before the fix, and 0 after.

## Cost

A broker serves only once its keeper has read the controllers' log after the registration. One that has loaded its logs and is not registered a minute later is started again.
So a new cluster waits for its keepers too. On a busy machine, a new `tidewater up` was ready after 11.5, 13.0 and 16.7 s on five cores, against 10.1, 14.8 and 15.0 s before, and after 23.5 and 28.5 s on two, against 22.6 and 30.1 s.
That is within the noise. The time from a broker's first asking to its serving grew by under 0.1 s on five cores and by 0.4 s on two, on average.
Two machines that start under one id can keep ending each other's process until one is stopped.
