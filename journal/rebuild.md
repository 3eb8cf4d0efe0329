# Rebuilding logs from the witnesses

**Partly superseded by [without-witnesses](without-witnesses.md).**

## The problem

A Kafka that Tidewater does not run can [elect a broker with an old disk](bugs/foreign-kafka-elects-an-old-disk.md), and the other replicas then erase acknowledged records. No client has a say.
Witnesses find that out, but a halt alone leaves the operator with last night's backup. The records have to be kept outside Kafka too.

## The witness's disk

A witness already syncs its anchor for every write, so it syncs the records with it. The disk is a folder log in which one record is one whole batch of both logs, with the anchors in front
(`folder/witness.rs`). That takes one sync, and the folder log's mark already tells a torn batch from a damaged one.

- **A folder log for each log** would have kept positions as they are, but takes two syncs, and a third for the anchors.
- **A frame for each record** was the first sketch. A crash could then leave records beyond the last anchors, and the witness's next batch would look like a log that had gone back. So a batch is one frame, and
  segments learnt to read frames of any length.

Each coordinator's default folder is named after its cluster and address. One in the log's folder would go back with the log. One named after the log would be lost whenever a broker is added to the setting.
Under systemd it goes into `STATE_DIRECTORY`, since the released unit may write nowhere else. Under `up` it is in `data/`, because a cold copy of `data/` has to start.

## The command

A checkpoint and the records after it are a backup. So `tidewater rebuild` writes one, with the code of `tidewater backup` reading from the store and the witnesses, and restores it into new logs.

| Option | Why not |
|---|---|
| Append the lost records to the old logs | Their positions may have been given to other records by then, and Kafka cannot cut a topic's end |
| Replay both logs, byte for byte, into new topics, and keep the cluster's id | Kafka cannot begin a topic at an offset, so a trimmed log would need millions of filler records |
| Ask the witnesses through the engine's requests | A coordinator has no engine running while it waits for a Kafka that is gone. The process itself answers for its disk |

The price of a restore is a new cluster id, so clients are restarted, and the checkpoint is copied twice.

**What counts as proof.** Every acknowledged record is on a majority of the disks, so a majority must be read, and an empty disk or another cluster's does not count. An old disk cannot be told by itself. The anchors in the store
are compared as well, which finds that unless the missing writes are from the last second. Where two witnesses have different records at one position, the one is taken that a majority can have had, counting every
witness that was not heard on both sides. If both can, the command refuses. Taking the longest copy, which was the first thought, is wrong: the longest may be a lone witness's, of records that nobody acknowledged.

**The seal.** The old logs might be put back, and acknowledge writes that the new ones lack. So once the backup is written, each witness's disk is sealed and takes no more records of that cluster, through any restart.
If a witness has taken updates meanwhile, the backup is written again. Sealing first would save that, but a refusal would then leave a sound cluster stopped.
The disks may be copies, so [the store and the old control log are told too](bugs/old-logs-acknowledge-just-after-a-rebuild.md).

**Under `up`** the command writes the backup and the next start restores it, since only `up` has the folder's Kafka running. The note that says so is cleared afterwards. Otherwise logs that were lost a
second time would silently be filled from the first backup.

## What is left

With two coordinators, both disks are needed, though one and the store's anchors could sometimes do. Its time was not measured on a large graph: it is that of a backup and a restore.
