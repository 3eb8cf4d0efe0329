# With tokens on, the Kafka that `up` starts is open to every account on the machine

## How it showed

In `own_kafka_bypasses_tokens`, an account with no token, no key and no access to the cluster's folder reads every call straight from a broker.

## Cause

`up --log kafka` starts its controllers and brokers on loopback with no TLS and no login, whatever the cluster's settings for security say.

`tidewater kafka node` can be secured, but only by `--set`, which shows its passwords in the list of processes.

## Fix

With tokens, every listener of that Kafka demands mutual TLS, with the keys that `up` keeps in its folder (`crates/io/kafka/src/keys.rs`). So do the keepers while they stand in on the controllers' ports.
They speak TLS themselves and keep their connections, so no further Java process is needed. The nodes get in by `DIR/data/kafka.properties`. A password without TLS would have been cheaper,
but any account can take the port of a node that is down, and would be told it. The listeners keep their names, so an existing cluster can be given tokens.

`kafka node --settings FILE` takes Kafka's settings from a file, and names a bad line by its number alone. A secret that is still given by `--set` draws a warning.

## Test

`secured_up::once_it_has_tokens_its_kafka_answers_no_stranger`, in `operations`, resumes with tokens and then tries all eight ports as a stranger. That check failed before the fix, as did
`secrets::a_node_of_kafka_takes_its_secrets_from_a_file_and_repeats_none`. The unit test in `keys.rs` tries a keeper's port with no key and with a forged one. The script exited 0 afterwards.

## Cost

None without tokens. With them, in one run each on two cores of a very busy machine, a start took 50 s and 93 s of CPU, against 32 s and 58 s for a cluster with no security at all. Idle, they used 0.88 and 0.81 cores,
and a lone write showed after 82 and 80 ms. Throughput was not measured. Other clients of that Kafka now need the file of properties.
