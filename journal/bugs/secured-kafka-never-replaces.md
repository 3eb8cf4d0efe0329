# On a Kafka with TLS or a login, `--replaces` never took over, and never said why

## How it showed

`secured_kafka_never_replaces`.

## Cause

The takeover spoke over a bare socket, and logged its failures at the debug level.

## Fix

It now asks only the controllers. If their listener is secured, it does so through `crates/io/kafka/src/Relay.java`, which gives the node's own settings to Kafka's own classes. Whatever holds a node up is a warning every ten seconds.

## Test

`disks::a_secured_kafka_goes_on_without_the_machine_of_its_last_leader` in `faults` replaces a broker and a controller behind TLS and a password, and asks a waiting controller without either.

## Cost

Each node of a secured Kafka runs a second Java process, with a heap of at most 128 MB, and needs a Java with the module `jdk.compiler`. The relay uses classes of Kafka 4.4 that are not a public interface.
Under an authorizer the nodes' principal needs more rights than a broker's. With it as a super user, an election after a full stop that emptied the last leader's disk was tried by hand, and lost nothing.
