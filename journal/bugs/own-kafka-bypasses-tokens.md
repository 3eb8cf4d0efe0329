# With tokens on, the Kafka that `up` starts is open to every account on the machine

## How it showed

In `own_kafka_bypasses_tokens`, an account with no token, no key and no access to the cluster's folder reads every call straight from a broker.

## Cause

`up --log kafka` starts its controllers and brokers on loopback with no TLS and no login, whatever the cluster's settings for security say.

`tidewater kafka node` can be secured, but only by `--set`, which shows its passwords in the list of processes.

## What was tried

Nothing yet. The code that runs Kafka was being rewritten to stop a loss of data, and can now speak to a secured Kafka, which a fix needs. `up` has still to make the certificates and the login.

## Test

`testing/open-bugs/own_kafka_bypasses_tokens.py`, which is expected to fail.
