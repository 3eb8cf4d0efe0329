# Who decides the settings

## The problem

Each coordinator has its own copy of the settings, and the copies differ during every rolling change. The one that had last taken over decided, so a failover could change the served programs, drop a replica or begin trimming.

## Options

| Option | What still changes unasked |
|---|---|
| Log at a takeover, unless the logged settings have changed since this process started | A standby's settings take effect at some later failover, and a crash brings an old file back |
| Log at every start | A crash brings an old file back |
| Log at a start that differs from the last one on this disk | An emptied disk brings an old file back |
| The same, with the last start in the control log | A first start at a new address with an old file |

These were compared by argument. Only the last was built.

## The choice

The control log keeps a checksum of each coordinator's last start. Since a standby can now change the settings, every coordinator works by the logged ones, and begins its decisions anew when they change.

A coordinator that leaves the witnesses' list is forgotten, so that its settings count if it is listed again. Until then it asks for nothing. That alone would make a move of all coordinators impossible to undo.
So former witnesses take the list back once most of them are running and every listed one has been gone for 10 s, when the cluster could do nothing anyway.
A change that only the new coordinator knew of is [undone when that one goes](bugs/abandoned-coordinator-keeps-its-list.md).
