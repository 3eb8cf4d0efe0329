# Commands read the past from a cut-off gateway

## How it showed

An independent tester (a model) found it, reading the clients' code. After a confirmed flag, `tidewater get` gave the score 1000, and then 0.

## Cause

A new client sent `min_superstep=0`, which a gateway takes as leave to skip the common floor. Every command is a new client. The Python client and the console did the same.

## Fix

All three leave the floor out until they have seen a superstep. Only `tidewater status` falls back to what one gateway knows, once none can confirm the floor, and says so.

## Test

`without_the_control_log_every_read_needs_a_floor_and_0_will_do`, and Python's `test_a_new_client_leaves_its_first_floor_to_the_cluster`.

## Cost

On Kafka a client's first read takes an append, of about 10 ms. While the control log is out of reach, a new client's reads are refused, and `status` answers only when its patience has ended.
