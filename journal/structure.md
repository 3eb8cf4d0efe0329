# One owner for each piece of state

Replicas, a leaner engine, a second score and programs that converge all had to change the worker, and could not have been built side by side on it.

## What was wrong

The files were small and the crates' layers were clean, which made the code look better than it was. Splitting a type's methods over files is not splitting the type.

- `Run` had 21 open fields and 42 methods in eight files. One flag was set in three files and cleared in a fourth. Migration filled two lists that publishing
  drained a superstep later. Only convention ordered five calls. None of it had a unit test, since none of it could be made without all the rest.
- The same shape had been copied: the leader had twenty fields over two files, a program's computation had its methods in six, the reader in five, and
  `Graph` and `Partition` in four each. Nine types were called `Shared`.
- Any file could add to any of twenty sums in one enum, so nothing said who owned a figure.
- The engine's catalog named `fraud`, and the gateway read its columns by number and computed its risk again. One constant both tuned the engine and defined the score.

## What was chosen

[The architecture](../ARCHITECTURE.md#who-owns-what) has the result. These were the choices.

| Question | Options | Chosen |
|---|---|---|
| How do arrivals reach the next publication? | Tell the publisher, which keeps them; or return them | A value. Telling the publisher would only have moved the state that is drained later |
| How do parts share an exchange? | One struct of all figures; a broadcast of each worker's report; a summed struct that each part declares | The last. One struct is the old enum again, and a broadcast grows with the square of the workers. It costs about six bytes in a frame for each aggregate that is not zero |
| Is `Rank` a type of its own? | | Not yet. It would have touched nearly every line of the engine while the rest was moving |
| Does `Partition` stop dereferencing to `Graph`? | | Not yet, for the same reason |
| How does a score explain itself? | In the gateway; in the program's trait; in a trait of its own | `Scorer`, in a crate between them, so that a plain program need not know of analysts |

The splits of `Run` and of the computation are one large commit each, and not one move a commit as the rest are.

## The words

About seventy private words had grown up for things that have names. Older entries here still use them.

| Then | Now |
|---|---|
| lead, agenda, summons | leader, superstep plan, epoch assignment |
| tie, link, calls, end | neighbour, edge pair, weights, vertex reference |
| letter, drafts, lane, sum | message, send buffers, channel, aggregate |
| crew, porter | host group, relay |
| due, sweep, nudge, wear, introduction | active set, dense mode, neighbour change, updating a margin, backfill |
| parcel, luggage, belongings | migrated vertex, with its edges, values and state |
| afresh, flood, helping, lull | full run, large backlog, batch, idle |
| books, laps, roll, janitor, shelf | invariants, phase timer, failure detector, garbage collector, result versions |
| renumbering; a checkpoint's cut; a round of placement | compaction; barrier; migration step |
| sketch, piece, fare, standing | coarse graph, cluster, migration cost, load report |
| the first audit, the second audit | the checker, the black-box test |

"Pin" stayed. It is in the API, databases use it, and "snapshot" already meant three things. "Cluster" and "step" still have two meanings each: a cluster of
vertices in placement, and a step of the window.

## That nothing changed

The simulator prints a digest of all that happened in a seed, which made a far finer check than passing tests. The splits of the graph, of placement and
of the computation left it identical. The leader's and the reader's changed it, for two reasons that took some finding: whether a floor is raised before or after a task is
spawned, and the order in which a struct's fields are dropped. The aggregates changed it because frames changed.

Splitting the computation took 2,174 million instructions for a fixed run of `fraud`, against 2,194 before. It did not make it any quicker to compile.

`tidewater bench --log kafka --workers 16 --subscribers 2000000 --bulk --settle 25 --rate 200000 --reads 20000 --writers 8 --duration 25 --verify sampled`,
in turn, on 32 cores that ran nothing else. The later build also has the [lighter optimisation](build-time.md) of its dependencies.

| Seed | Before (`fedf9ed`): p50 / p99 in ms, bytes an edge | After (`afbad63`) |
|---|---|---|
| 140100 | 56 / 125, 113 | 56 / 124, 112 |
| 140101 | 55 / 132, 115 | 57 / 118, 114 |
| 140102 | 67 / 147, 137 | 56 / 121, 139 |
