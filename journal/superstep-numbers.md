# Superstep numbers that only rise

## The problem

After a restore or a return to a cold copy, nobody knows the last number that was shown. Only the clock is common to both histories, so a start leaps to the present in microseconds. That works only while numbers are never ahead of the clock, and three rules put them there:
a restore's 2^40, a leap that ignored the cutoff's share, and a thousand numbers for every record among replicas.

## Options

| Option | What still goes back |
|---|---|
| Restore at the backup's number plus one, or the present | Every cluster that was ahead of the clock |
| A stored lead, which each restore raises by 2^40 | An older backup after two restores; the original's cold copy after one; a cold copy from before the lead was stored; replicas at over 1,000 records a second |
| One fixed lead, and numbers only for listed cutoffs | Most workers' clocks being wrong; over 1,000 supersteps a second among replicas |

These were compared by argument. Only the last was built.

## The choice

Nothing gains on the clock any more, so nothing has to be carried from one history to another. A listed cutoff takes a superstep, however many records it covers. The fixed lead, 2^46, passes what earlier builds had gained.

A leader notes a cutoff's numbers when it takes it from the list, since the list may move on during a long superstep. The fold can then check only the replica's digit, and that the number is below the list's.

Stored `Leap` records and claims keep their meaning. The new rule begins with a `Renumber` record, which a coordinator logs before the first claim after an upgrade.
A coordinator that has just started also waits until it knows whether the other replicas run, since a claim made sooner would not leap.
