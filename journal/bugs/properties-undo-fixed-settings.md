# A properties file could undo a fixed Kafka setting by its other name

## How it showed

It was found by reading, and reproduced in a test: with `max.in.flight.requests.per.connection=5` in the file, the producer had 5.

## Cause

The library has two names for several settings, takes `topic.` before some, and is given them in a random order. `retries` was not fixed at all, though a record that the library gives up can be logged out of order.

## Fix

A property that is any name of a fixed setting is dropped, and `retries` is fixed.

## Test

`no_property_undoes_a_fixed_setting_by_any_of_its_names`.

## Cost

None.
