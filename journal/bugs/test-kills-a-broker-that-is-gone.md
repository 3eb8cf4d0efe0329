# A fault test failed when `up` ended a wiped broker before the test did

## How it showed

`brokers_and_a_controller_come_back_with_empty_or_old_disks` failed once on a very busy machine, with "cannot signal broker-1: No such process".

## Cause

The test freezes a broker, removes its disk and kills it. `up` inspects Kafka's disks while it runs, and its log shows that it found this one empty in between, and put a new member in its place. That is what it should do, so the test was wrong.
Putting back an old disk had the same race, and by reading `up` could also add to a folder that the test was removing.

## Fix

A broker or a controller may be gone by the time that it is killed with its disk. It must still be there to be frozen, and any other node must be there throughout. The folder is removed until it is gone, as `wipe` does. The test's faults, limits and checks are as they were.

## Test

`only_a_node_of_kafkas_may_be_gone_before_it_is_killed_with_its_disk`, in the harness.

## Cost

None.
