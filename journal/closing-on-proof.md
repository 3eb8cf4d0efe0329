# Closing alerts on proof

## The problem

Alerts opened at crossings, which a feed that is behind still hears in order, and closed at reviews, which see only the present. So what a feed told depended on when it ran. Testers showed five such cases. None of the options below was measured.

## When `until` held

| Option | Verdict |
|---|---|
| A second stream for `until` | Two places, and two sets of gaps to merge among replicas |
| Search the history whenever an open alert's number rises | A search for each dip, and it misses an `until` that no rise follows |
| **Two more outcomes of the one rule** | Chosen. Workers already compare outcomes, and one stream keeps the order |

[The first design](lasting-alerts.md#closing-an-alert) turned this down since those crossings are of the whole graph. They are as many as a threshold's falls. The feed keeps its place only once a second for events that concern none of its alerts.

## When a mark was set

| Option | Verdict |
|---|---|
| The time in a mark's note | It is a gateway's clock, to the second, and a superstep has no such time |
| A position in the note | It changes the log, checkpoints and digests, and a removal has no note |
| Join `suspicion`'s columns to every rule | Not every cluster runs it, and a joined rule has more gaps |
| Read the log on request | A feed that is far behind would read it again for each event |
| **The gateway keeps the last marks as it follows the log** | Chosen. Nothing stored changes |

A gateway that begins from a copy of the sources knows no earlier marks, and then the feed guesses. Nor does it know whether a conditional mark had an effect, so the feed takes the earlier state from which the logged marks lead to the present one.

## Whether an undo ended a match

An undo ends every epoch, and with them the crossings before it. A feed that was down cannot learn whether a number matched until then. Closing nothing would leave a wrong file's alerts for a day, and closing all withdraws true ones.
So it closes if no stream time has passed, or the number has fewer calls than it had and the window has ended none. An `expire` during the same downtime can pass for either. A score that fell because a neighbour's calls were undone meets neither, and closes as `quiet`.

## What downtime still changes

A quiet day that began and ended while the feed was down is not seen, since the graph keeps only a number's last call. The first alert then stays open, where a running feed would have closed it and opened another.
