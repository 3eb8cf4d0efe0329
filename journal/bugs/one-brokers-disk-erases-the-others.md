# After a full stop, one broker's old, empty or damaged disk erased the other replicas

## How it showed

`kafka_node_starts_on_an_old_disk` (also with `--empty`) under `kafka node`, and `one_flipped_bit_erases_every_replica` under `up`. Acknowledged records vanished from all four replicas.

## Cause

When no replica is in sync or eligible, Kafka elects the partition's last leader, whatever its log holds, and the others cut theirs to match. `kafka node` checked nothing. `up` checked a stamp, which says nothing of the records.

## Fix

Both now run each node through one keeper (`crates/io/kafka/src/keeper`). A broker starts only once the controllers have missed its last process, and always as if it had crashed, so Kafka forgets that it was in sync.
While a partition has no leader, its brokers verify their checksums and post outlines of their logs with the controllers. The last leader does not start, and nobody calls an election,
unless it has every record that may have been acknowledged, whichever one disk is bad (`election.rs`).

One case rests on more than that. If the logs diverge and one replica stays away for 30 s, it is taken to be the one fault, since nothing can tell that from an old disk and a late machine.
The election was at first a forced one, which [could take the wrong broker](late-order-elects-a-laggard.md).

## Test

`disks::an_old_disk_erases_nothing`, `disks::an_empty_disk_erases_nothing` and `disks::a_damaged_disk_erases_nothing` in `faults` take every broker through a full stop under load. The unit tests of `election.rs` try every single fault on small logs.

## Cost

A broker that was killed starts about three seconds later, and none starts while the controllers have no leader. After a full stop each broker reads all of its logs, and a last leader that is behind starts only after another has been elected.
A broker rereads its last segment after a planned restart too. Each keeper follows the controllers' log, four times a second, and depends on the layout of ten kinds of its records.
New formats: the notes `tidewater.ID.start`, `.lost` and `.outline1.*` among Kafka's settings, and the files `new` and `witnessed1.json` in a node's folder.
