# The watcher of a Kafka process could kill a stranger

## How it showed

It was found by reading. During the fault tests, all process ids are gone through every few seconds.

## Cause

A small shell kills Java when the pipe from its parent closes, so that a node dies with its parent. The pipe also closed after the parent had reaped Java, when the id could be another process's.

## Fix

A parent that reaps Java writes a line to the pipe, and the watcher then ends without killing. It kills only if the pipe closes with nothing in it, which means that the parent has gone.

## Test

`node::tests::the_id_of_a_process_that_has_been_reaped_is_never_signalled`, in the crate `kafka`.

## Cost

None.
