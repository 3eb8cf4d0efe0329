# A broker whose disk was full for half a minute never came back

## How it showed

An independent tester (a model) found it, reading the code of the logs and their keepers. The keeper set the sound data aside, and the node exited with 78 as soon as there was room.

## Cause

Any three failures in a row were blamed on the disk. Kafka's tool then formatted the full disk, reported success, and left an empty `meta.properties`.

## Fix

A keeper blames nothing that happens while its disk has under 16 MiB free, or refuses a trial write: not an exit, not a torn record, and not an error of its own, for which it waits. It sets nothing aside then.
A format counts only if the disk has an identity afterwards, and an identity that cannot be read is damage, which the others can make good. `up` does not replace a member whose stamp finds no room.

## What else was tried

The first fix failed its new test. A controller's scrubber found the torn record after room had been made, before the starting Kafka had cut it off. It now begins only once Kafka answers.

## Test

`disks::full::a_broker_and_a_controller_outlast_their_full_disks` in `faults`.

## Cost

A disk that is both full and damaged is mended only once it has room.
