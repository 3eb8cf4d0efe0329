# The samples for production used a plain Kafka, and left the store's secrets readable

## How it showed

By reading: both sample settings named Kafka without a login, and no node warned. The steps for systemd copied the file for the store's keys with the default permissions.

## Cause

The samples had never been run.

## Fix

Both samples name a file of properties, and coordinators and gateways warn of a Kafka beyond loopback without TLS. They do not refuse it, since `--log kafka://` must work as it is.
The steps install the environment for root alone, and give `/etc/tidewater` to root and the service's group. They have still not been run under systemd.

## Test

In `operations`, `secrets::a_node_warns_of_a_plain_kafka_beyond_loopback` and `the_samples_reach_kafka_by_a_login_and_keep_their_secrets_private` failed before the fix.

## Cost

None.
