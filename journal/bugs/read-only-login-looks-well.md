# An idle gateway whose login may not write to the update log calls itself well

## How it showed

It was found by reading. In `read_only_login_looks_well`, `/readyz?strict=true` says 200 until the first write, which is refused. Nothing is lost.

## Cause

The probe of Kafka asks only questions. A gateway appends to the control log as it starts, so it takes a login that may write there and not to the update log, or one that loses its rights later.

## What was tried

Nothing was built. A trial append would start a superstep at every probe. Kafka can also list what a login may do, but that is one more request from every gateway every second, and the Rust binding does not offer it.
[A full disk](idle-gateway-calls-itself-well.md) is noticed now.

## Test

The script exits 1, and its control 0.

## Cost

None.
