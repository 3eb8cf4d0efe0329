# An import could be left to a store that was not trusted with the only copy

## Who found it

The project's own records admitted it.

## How it showed

By reading: with `imports_in_store_only`, bulk rows were acknowledged on the word of a store into which the cluster refused to trim its log.

## Cause

Two settings decided the same question apart.

## Fix

The option holds only where `trim_after` does, as given or by default. Otherwise the gateway warns, and logs the copy. Refusing to start would have stopped upgraded clusters.

## Test

`imports_lack_a_copy_in_the_log_only_where_the_store_is_trusted_with_the_only_one`.

## Cost

An import that does not fit the brokers' disks also needs `trim_after` in the gateways' settings.
