# What the standard algorithms cost

## What they cost

These are for a whole cluster of eight workers with 1M subscribers and 7.5M edges, and include taking the updates in. They are single runs on a busy machine, so
trust them only to within a half. `sssp` was not measured by itself.

| Program | User CPU for 500 changes, ms | For 5,000 | For 50,000 | For a restart | Memory, MiB |
|---|---|---|---|---|---|
| One that computes nothing | 15 | 32 | 180 | 2,600 | 700 |
| `wcc` | 26 | 40 | 230 | 4,800 | 690 |
| `bfs` | 26 | 62 | 400 | 4,000 | 670 |
| `lcc` | 24 | 85 | 430 | 7,200 | 680 |
| `kcore` | 180 | 590 | 3,100 | 8,600 | 730 |
| `fraud`, for comparison | 26 | 120 | 730 | 5,400 | 790 |

Five things cost more than an ordinary update.

- **A change that alters many results costs as much as it alters.** Cutting off a search's source, or the vertex that labels the giant component, computes
  that whole component again, which took 2 to 12 s of CPU here. So does a change next to either that moves everyone one hop nearer or farther.
- **A long path costs an exchange for each hop that changes,** so cutting a chain of 3,000 vertices takes thousands of exchanges. Adding to its end takes a few.
- **A vertex keeps every value that it goes through.** The hash that orders `wcc`'s labels is public, so whoever chooses the numbers of a chain can put them in
  its order, and the chain then costs the square of its length in memory. `sssp` has the same weakness where ever longer paths are ever shorter in weight.
  A chain of 1,000 such numbers takes half a second of CPU, and one of 4,000 takes about 9 s and 200 MiB. With `memory_limit` set, a program is [switched off](../finer-rules/workers.md#when-a-program-fails)
  once the vertices that go through more than 16 values take 15% of a worker's limit. Without it nothing bounds them.
- **`lcc` counts every triangle,** so 1,000 numbers that all call each other cost it about 20 s of CPU. Keep these programs out of the fraud score's cluster if strangers can shape its graph.
- **A hub whose own value changes tells all its neighbours.** A hub's new contact does not cause that by itself.

Programs in one cluster share its supersteps, so the slowest sets everyone's freshness. [The guide](../../docs/tasks/write-a-program.md) says how to give a heavy one a cluster of its own.
A cluster that runs none of these does no work for them and holds nothing for them.

## What a heavy program does to the others

All programs of a cluster share its supersteps, and no result of a superstep is shown until every program has finished it. **So each program's freshness is that of all of them together.**
A longer superstep also gathers more updates for the next, which makes that longer too. They share the workers' memory in the same way, and a recovery recomputes them all.

Here is the fraud score's freshness with 200,000 subscribers, 20,000 updates a second and three workers, in this guide's build. Other work kept the machine
overloaded during these runs, two of each, so take only their proportions from them:

| `--programs` | Median, ms | p99, ms |
|---|---|---|
| `fraud` | 74 and 114 | 329 and 301 |
| `fraud,distance` | 190 and 141 | 575 and 321 |
| `fraud,kcore` | 2,671 and 1,996 | 4,772 and 3,234 |

Measure yours with `hops bench --subscribers 200000 --rate 20000 --programs fraud,distance`, and think of its worst update as well as its usual one: unflagging one number can change the distance of millions.

### Giving it a cluster of its own

A second cluster takes the same calls, and nothing that happens there delays the first. It costs a second copy of the graph. Give it its own log and store, and
have a [feed](../../docs/tasks/stream.md) read your topic of calls for each:

```sh
hops up --dir score --port 7400 --programs suspicion &
hops up --dir heavy --port 8400 --programs distance,kcore &
hops feed calls --kafka kafka://ash:9092 --topic calls --url http://127.0.0.1:7400 &
hops feed calls --kafka kafka://ash:9092 --topic calls --url http://127.0.0.1:8400 --group heavy --dead-letters calls-dead-letters-heavy &
```

The second feed needs a `--group` of its own, or the two would share the partitions and each cluster would get only some of the calls. Flags do not come through that
topic, so send them to both. The two clusters' supersteps and positions have nothing to do with each other.

If the topic no longer has all the calls that count, start the second cluster from [a backup](../../docs/operating/backups.md#restoring) of the first, with `--restore BACKUP --programs distance,kcore`.
Its feed then goes on from where the backup ends.
