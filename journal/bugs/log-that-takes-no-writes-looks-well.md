# Health said `running` while the log took no writes

## How it showed

`log_that_takes_no_writes_looks_well`: with two of four brokers down every write got a 503, and `/readyz?strict=true` went on saying 200.

## Cause

The probe only asked where each log ends, which a log that refuses appends still answers.

## Fix

Logs have `check_appends`. On Kafka it fails if fewer than three replicas are in sync, so an idle gateway knows too. Beyond that, `appends.rs` remembers whether a node's last
append failed, and if so the probe appends a record that changes nothing until one succeeds. Workers then try the same append: if they can, the gateway is `cut_off`, and otherwise `degraded`.

A gateway that has tried no write still did not know of [a full disk](idle-gateway-calls-itself-well.md), and does not know of [a login that may only read](read-only-login-looks-well.md).

## Test

The simulator's `mute-gateway`, and `a_topic_that_is_short_of_replicas_shows_before_any_append_fails`. Both fail with the fix undone. The script exits 0.

## Cost

Each gateway asks Kafka for each topic's metadata once a second. While its appends fail, it and up to four workers try an empty record about once a second, and those that succeed start supersteps.
Requests and responses between nodes have new versions.
