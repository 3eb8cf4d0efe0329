# One damaged disk of Kafka's kept `up` from starting, or hung every reader

## How it showed

`one_broken_broker_keeps_up_from_starting`, also with `--unreadable`, and `one_flipped_bit_hangs_every_reader`.

## Cause

Only a missing or low stamp made a disk count as lost. A broker with a garbled file was restarted for ever while Kafka waited for it, and a stamp that gave an error ended `up`.
A leader serves a record with a bad checksum as it is, and nothing ever looked.

## Fix

Elections no longer wait for any one broker. A node whose Kafka fails three times in a row moves its data aside and starts afresh, once the others are known to have everything. `up` replaces a member whose stamp cannot be read.
Each keeper rereads its running node's logs (`crates/io/kafka/src/keeper/scrubber.rs`). On a flaw that is still there at a second look, it restarts the node without that log, provided that the others are in sync.

## Test

The last two scenes of `disks::a_damaged_disk_erases_nothing` in `faults`, and `kafka_faults::replaces_controllers_and_old_disks` in `storage` for the stamp.

## Cost

Each node reads up to 32 MiB a second of its own logs. A reader still waits until the flaw is found, which by arithmetic is up to two minutes for each gigabyte of log if it is not in the last segment.
The whole replica is fetched again. Damage to Kafka's indexes was not looked for. [A later fix](damaged-index-hides-records.md) took up that and the wait.
