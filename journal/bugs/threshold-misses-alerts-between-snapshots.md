# `threshold` misses the alerts that begin and end between two snapshots

**Found in** the project's own records.

**How it showed.** Twenty alerts a day, all dealt with before the evening's snapshot, were counted as none, so the command advised the lowest threshold.

**Cause.** It compared the scores of two snapshots. No command can do better from those alone, and a first change only added a warning.

**Fix.** Each home counts, for every threshold, how often an unflagged number's score has risen to it. That is two additions for a rise, in a table of differences. A snapshot saves the sums of each replica, and the command subtracts two of one series.

A series ends when its workers change or recover. Such a stretch is counted by another replica's series, or else by the scores as before. If most of the week was counted, the command also works out the rate of that part alone, and takes the higher threshold. Otherwise it says what is missing.
Checkpointing the counts was not tried: a recovery replays without computing, so the crossings since the checkpoint would be lost anyway.

**Test.** `a_threshold_counts_the_alerts_that_end_between_snapshots_and_a_recovery_does_not_dilute_them` gave 0 alerts a day on the old build.

**Cost.** A home reads two scores for each changed row, and copies 8 KB in a superstep in which one rises. A score that wavers about a threshold counts each time, as it does in the feed.
