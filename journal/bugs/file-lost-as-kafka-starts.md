# A file that a broker lost between its keeper's check and Kafka's start passed for a trim

## How it showed

It was found by reading. By hand, a follower's first segment was then deleted just after its keeper had let it start. It returned as in sync, with a log that began at offset 5.

## Cause

A log [is inspected](lost-first-segment-trims-every-replica.md) once before each start. Kafka loads it seconds later, or much later if the broker has to wait, and then rewrites the list of epochs that would show the loss.

## Fix

The keeper notes each log's segments as it inspects them, and looks for them again for as long as the broker waits. It syncs that note before Kafka starts, with the end that it has told the others of (`crates/io/kafka/src/keeper/manifest.rs`).
It then holds the note against the files, and then against the line in which Kafka says what it has loaded. That line tells a loss from a trim, however late the keeper looks.
If a log falls short, the keeper ends Kafka and treats the log as one that has lost files. A keeper that is itself restarted finds the note. A keeper has its broker elected only after this check.

That left one case. Kafka elects a returning last leader by itself, as soon as that has loaded its logs. With its keeper paused for those seconds, a last leader that had lost its first segment led, and the
three others trimmed their logs to match. Kafka has no point between loading and serving at which it could be held, but it logs a line there, and waits until that is written. So a broker that has logs also sends
that line to its standard output, padded to more than a pipe holds, and the keeper reads on only after a check that began once the line had come (`crates/io/kafka/src/gate.rs`). A file that goes later is one that Kafka has open.

## Test

The unit tests of `manifest.rs`. By hand, that follower fetched its log anew, and so did a last leader that lost its first segment in the same way after a full stop.

The last scene of `disks::a_wrong_note_of_where_the_log_starts_erases_nothing` in `faults` pauses the keepers while a last leader loses its first segment. Without the gate it fails with "record 1 was lost".

## Cost

A broker that has logs syncs one small file and its folder before it starts. Until Kafka has loaded them, each of its keeper's rounds lists the logs' folders and reads what Kafka has logged since it started.
Such a broker waits for its keeper's next round before it serves, which is under two seconds while the controllers answer. One that is told to stop before then is killed, since it leads nothing.
The keeper depends on the wording of two lines of Kafka's log. New format: `manifest1.json` in a broker's folder.
