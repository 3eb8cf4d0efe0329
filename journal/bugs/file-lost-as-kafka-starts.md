# A file that a broker lost between its keeper's check and Kafka's start passed for a trim

## How it showed

It was found by reading. By hand, a follower's first segment was then deleted just after its keeper had let it start. It returned as in sync, with a log that began at offset 5.

## Cause

A log [is inspected](lost-first-segment-trims-every-replica.md) once before each start. Kafka loads it seconds later, or much later if the broker has to wait, and then rewrites the list of epochs that would show the loss.

## Fix

The keeper notes each log's segments as it inspects them, and looks for them again for as long as the broker waits. It syncs that note before Kafka starts, with the end that it has told the others of (`crates/kafka/src/keeper/manifest.rs`).
It then holds the note against the files, and then against the line in which Kafka says what it has loaded. That line tells a loss from a trim, however late the keeper looks.
If a log falls short, the keeper ends Kafka and treats the log as one that has lost files. A keeper that is itself restarted finds the note. A keeper has its broker elected only after this check.

One case is left. Kafka elects a returning last leader by itself, as soon as that has loaded its logs, and has no point between the two at which it could be held. If the file goes after the keeper's last look
before the load, which is a quarter of a second unless the controllers are slow, the followers can hear of the wrong start or end before its next look ends the process. A loss in that moment was not reproduced.

## Test

The unit tests of `manifest.rs`. By hand, that follower fetched its log anew, and so did a last leader that lost its first segment in the same way after a full stop.

## Cost

A broker that has logs syncs one small file and its folder before it starts. Until Kafka has loaded them, each of its keeper's rounds lists the logs' folders and reads what Kafka has logged since it started.
The keeper depends on the wording of one line of that. New format: `manifest1.json` in a broker's folder.
