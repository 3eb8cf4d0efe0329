# Who says where the log ends

**Partly superseded by [without-witnesses](without-witnesses.md).**

## The problem

Writes waited for a majority of the witnesses. Everything else asked one broker where the log ended, and a deposed broker goes on answering. Four kinds of fault gave a backup that exited 0 without acknowledged updates,
[one of them](bugs/cut-off-gateway-gives-a-backup-without-acknowledged-writes.md) a single machine that was cut off.

## The options

| Option | Why it lost or won |
|---|---|
| Insist on the backup's marker | A cluster whose disks are full could not be backed up, just when that is called for |
| Refuse when the gateway's health is bad | Health follows a fault by seconds, and a halted cluster often has a whole log |
| A vote on what has been read | It passes with one coordinator of two, while the other and the store may have anchored more |
| **The furthest end among most witnesses** | Some witness of any majority has each acknowledged record. It appends and syncs nothing |

## The rule

`Log::end_hint` may speed something up, or let a write through. A backup, a list or a refusal other than 503 uses `WitnessedEnds`. With an even number of coordinators, the store's anchors count as one answer, if it has any of this cluster's.

`/v1/log` waits for no witness, so that `--accept-loss` can save what is left of a cluster. The hold is the gate, and the command compares what it has copied with the checksums that came with the hold.

## The cost

Backups, `/v1/log/end` and `/v1/sources` get 503 while most coordinators are away, as writes do. Each vote carries four more numbers.
