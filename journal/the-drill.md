# The drill

## The questions

1. Does the whole drill meet its targets on the core of lanes and the replicated log, and if not, what causes each miss? [A tenth of it](a-tenth-of-the-drill.md) cannot tell what sixty workers' barriers, a surge of a million updates a second, or an hour's bases do.
2. On five separate machines, do power cuts under load, of one and of all, lose an acknowledged write? Namespaces share a page cache, so they lose nothing unsynced. This needs only five coordinators, two workers and a sender.

The smallest cluster for the first is set by memory. The graph has 3.49 billion edges, at up to 111 bytes each, and a core comes with 4 GiB. So two replicas need 240 cores, and **the price of 220 is missed before the drill begins.**
The store may hold over 600 GB, and a machine's disk has 32, so it takes 36 machines.
