# A tenth of the drill

## The question

What stalls for over a second when machines and a zone are lost, on the core of lanes and the replicated log? Namespaces on one machine cannot tell, since their nodes share cores and lose no unsynced writes.

The smallest cluster that can has the drill's shape: five coordinators in three zones, and two replicas with a spare. The graph and the rates are a tenth.
