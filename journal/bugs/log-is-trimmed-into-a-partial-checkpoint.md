# The log was trimmed into a store that lacked parts of every base

Known from the project's own records, and first shown by an independent tester (a model).

## How it showed

The store lost the second part of one worker's bases. The log was trimmed all the same, and after that worker lost its disk none of 350,000 edges came back.

## Cause

The collector looked only for each base's first part, since only that part says how many there are.

## Fix

The leader logs how many parts each checkpoint's bases have, and the collector counts them in its listing. A checkpoint without a count proves nothing. A replica that stays down is released only after the same look at the others' checkpoints.

Reading every first part instead would have taken 2 MB for each worker and base through the coordinator.

## Test

`the_log_is_not_trimmed_into_a_store_that_lacks_any_one_object_of_every_checkpoint` in `garbage_collector.rs`.

## Cost

One more control record for each base. After an upgrade, trimming waits for the first new base.
