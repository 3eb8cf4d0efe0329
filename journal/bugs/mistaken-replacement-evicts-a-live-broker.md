# After a replacement was started with the wrong id and stopped, the next one set about evicting a live broker

## How it showed

It was found by reading, and then staged. With broker 14 lost, its replacement was started with `--replaces 13`, stopped before Kafka ran, and started again with `--replaces 14`. It did not say that it had
taken over, since it was waiting for a spare for broker 13 too, which was sound. By reading, it would have dropped 13 and kept 14 if 14 had come first in a partition's list.

## Cause

`--replaces` first posts a note that the broker is lost, and [takes over from every broker that has such a note](replacement-is-lost-too.md). A broker withdrew its note only as it started.

## Fix

A running broker withdraws it too (`crates/io/kafka/src/keeper/broker.rs`). Passing over the notes of brokers that Kafka calls alive would not do, since it can call a dead one so while the controllers keep electing.

## Test

`disks::late_orders_and_a_lost_replacement_erase_nothing` in `faults` posts such a note before it replaces another broker. The staged scene now ends with the takeover.

## Cost

While a broker that still runs is replaced on purpose, it and its replacement take turns to withdraw and post the note, a few times a second, until it is unregistered.
