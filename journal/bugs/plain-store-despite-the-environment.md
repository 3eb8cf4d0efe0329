# An `http://` store was used despite `AWS_ALLOW_HTTP=false`

## How it showed

A coordinator with that variable and such an endpoint started, and kept running.

## Cause

Plain HTTP was allowed for every endpoint that was named.

## Fix

If the variable is set to anything but a yes, an `http://` endpoint is refused at the start. Without the variable, writing `http://` is still enough.

## Test

`secrets::a_plain_store_is_refused_where_the_environment_forbids_it`, in `operations`, failed before the fix.

## Cost

None.
