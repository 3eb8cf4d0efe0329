# One kind of log

There were three logs: a folder, Kafka and [the seats](hosting-the-log.md). Each had its own faults, fencing, tests and pages of the manual.
The seats are now the only one. Whatever the released manuals allowed had to go on working, and nobody was to end with weaker durability unawares.

## A folder as `log`

The releases let any number of nodes on one machine share a folder as their log, with any number of coordinators, and go on while any one of those ran.

| Option | Why not |
|---|---|
| Keep the folder log | A second log to keep sound. Its only guard against a damaged file was the witnesses, which were going |
| A seat in each coordinator's `dir` | One coordinator would be one copy. With two, losing either would stop writes, where a standby used to take over |
| As many seats in the folder as there are coordinators | The same, and the number of coordinators could no longer change |
| **Three seats in the folder, all hosted by the coordinator that holds its lock** | |

That keeps the settings as they were, mends a damaged or lost seat from the other two, and lets a standby take over. The cost is that the coordinators' own disks no longer have a copy, so each start warns of that.

At first the host had all three seats in its own process. A lock outlives a freeze, so a frozen host stopped the cluster, which the releases had survived.
Sharing the seats out among the coordinators would not mend that for one or two of them. So the host elects the leaders, and then hands two seats to child processes.
With four writers on a busy machine, a host that froze for 3 s then stopped writes for at most 0.3 s in five trials. A frozen child stopped them for up to 2.1 s, but always after another seat had been frozen, which makes that one slower to stand.

The first coordinator converts the folder. It leaves plain files in the place of the old logs' folders, so an old binary cannot start on them and fork the history.

## Reading a Kafka that is not running

`up --log kafka` ran its own five brokers. To convert such a folder, `up` could have started them once more. That would have kept all of Kafka's supervision, and needed Java.

It reads their segment files instead, and takes each batch that most brokers have. An acknowledged record was on three of five, and a tail that one broker was about to cut off is not.
The reader is about 400 lines, and the old witnesses and the store still check the result. A Kafka that is somebody else's is read through its protocol.

The folder log also kept only its reader. The writer, the watcher and the mending in place went, with their tests. The conversions are tested on folders that a release wrote.

## The fault tests

Every test that ran on five brokers runs on five seats, with its limits as they were. Three scenes had no counterpart, because the coordinators and the log are now the same processes:

| Before | Now |
|---|---|
| All coordinators are frozen, and reads are served without any one worker | Two tests. One freezes them all and gives reads a floor. The other gives none, and keeps the coordinators from acting with a timeout of an hour |
| The active coordinator is cut off from the brokers alone | A cut in one direction |
| Every coordinator is cut off from every other | Two are, since a majority must be left for the writes that the test demands |

The log takes some positions for itself, so tests that knew the position of their first write now ask for it.

## The binary's crate

It had 11,767 lines, and it is the last to be built. Five libraries moved out (`node`, `process`, `verify`, `offline` and `snapshots`), which left about 6,700.
