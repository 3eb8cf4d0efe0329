# An idle gateway whose login may not write to the update log called itself well

## How it showed

It was found by reading. In `read_only_login_looks_well`, `/readyz?strict=true` says 200 until the first write, which is refused. Nothing is lost.

## Cause

The probe of Kafka asks only questions. A gateway appends to the control log as it starts, so it takes a login that may write there and not to the update log, or one that loses its rights later.

## Fix

A node with a login asks Kafka which operations it may do on each topic, as part of the probe: at the first one, then every 30 seconds, or every 3 while it is denied or has had no answer. The question runs on a thread of its own
and the probe uses the last answer, so the probe is no slower, and a denial shows one probe later. Silence, or a server that lists no operations, changes nothing. The Rust binding lacks the question, so it goes to the C library.

A trial append would have started a superstep each time. [A full disk](idle-gateway-calls-itself-well.md) is noticed in another way.

## Test

`a_login_that_may_not_write_shows_before_any_append_fails_and_until_it_may`, against a few lines that play a broker, waits in vain without the fix. The script exits 0 against a real Kafka with access lists, and so does its control.

## Cost

With a login, each gateway and idle leader makes one more request for metadata for each topic every 30 seconds. No write waits for it. Without a login nothing is asked, so an access list that denies anonymous clients
shows only when a write fails. A right that is taken away can take half a minute to show.
