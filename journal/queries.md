# Queries, rules and the past

## The problem

Of 15 everyday questions of a fraud team, 3 could be answered, 6 needed an export or code, and 6 were impossible. Scans had cost freshness before
([analysts](analysts.md), [budgets](budgets.md)), so a query language had to be safe on the live cluster. The targets at 10M subscribers were two hops or a path in
50 ms, a filtered top-k in 200 ms, a grouping of all edges no slower than exporting them to DuckDB, and freshness p99 within 1.5 times under a greedy reader.

## What parses and plans

Clean release builds of scratch crates, with default features off. The product's own build took 19 CPU-minutes.

| Option | CPU-minutes | Added MB | |
|---|--:|--:|---|
| DataFusion | 31 | 92 | It has joins, but the workers' filters, top-k and aggregates would still be ours |
| Arrow streams | 2.5 | 1.4 | The same work on the workers, and a plug-in for each client |
| **`sqlparser` and a small planner** | **1.2** | **3.6** | It is now built unoptimised, since it runs once for a query |

`sqlparser` knows dozens of clauses, and one that it parsed and the planner ignored would give a wrong answer. Checking every field of its tree would go stale with each
release. Instead the tokens are filtered first: 22 keywords stay keywords, 23 more are refused by name, and every other word becomes a plain name. That also lets columns be called `time` and `value`.

Its limit on recursion misses `1+1+1…`, whose tree is dropped recursively, so planning runs on a thread with a large stack. Two things multiply a tree: `BETWEEN` written as two
comparisons doubles it at each level, so it is a node of its own, and aliases square it, so their terms are counted.

## How workers evaluate

Values have 128 bits, since an id takes all of 64 and differences are negative. Expressions are evaluated a column of 1,024 rows at a time, so the tree is walked once for a batch.
A second path for 64-bit columns was considered, and not built once profiles showed where the time goes: the filter and top-k of a scan of subscribers took under a tenth
of it. The rest is reading ids and records and checking their parity and seals, for the second copies too. For edges it is mostly the neighbours' ids and the seals. Those checks stay, since no answer may come from changed memory.

- **A saturating sum depends on the order of its rows,** and so on placement. Sums count their wraps instead, and saturate once at the end.
- **Both ends keep an edge's weight.** A query that reads no time can scan at the callees, so groups by `dst` finish there, and a condition on `dst` passes over whole vertices. If it groups by `src` and that gives too many groups to merge,
  it starts again at the callers. If it names callees and reads a time, their callers are found first.
- **Pages of 65,536 slots were the first plan.** Each would have carried the subqueries' sets again, and sent its partial groups. A worker now keeps a page open for up to a second, in turns of 4 ms.
- **Resting each query by itself** would let two queries fill a core. The rest is the worker's, so all queries together take half a core.
- **A page was first bounded by its rows.** The test that sends every route its largest request took a gateway to 455 MiB with 64 columns, against a limit of 400. Pages are now bounded by their values, and it reaches 338.
  That change let a page of one column pass 100,000 rows, which broke streams, so only merged rows count against the budget.

Walks run in the gateway. `path` searches from both ends, and still gives the least of the shortest paths: the start's layers are kept in the order of their best paths, and the end's in the order of their ids.

## Measurements

`benchmarks/queries`, on the dev profile: 1M subscribers and 7.5M edges on 3 workers, which shared 3 cores with all other nodes. The machine's load was 40 to 55 on 32 cores, so only the CPU and the comparison mean much.

| | Median, ms | Worst | Workers' CPU |
|---|--:|--:|--:|
| One subscriber, which is the cost of a pin | 17 | 47 | 7.5 ms |
| Two hops | 18 | 39 | 7.5 ms |
| A path | 29 | 83 | 16 ms |
| Filtered top-k | 124 | 177 | 79 ns a subscriber |
| Edges by `src` | 1,719 | 1,866 | 148 ns an edge |
| The same by an export and DuckDB | 3,700 | 4,013 | 305 |
| Edges by `dst` | 1,699 | 1,752 | 154 |
| Edges by day | 2,095 | 2,347 | 249 |
| Edges to a range of numbers | 115 | 172 | 12 |

One run at 10M on those 3 cores, at a load of 180 to 300, took 70 ms for two hops, 123 for a path and 1,819 for top-k, and its grouping of edges got a 503.

Then a release build of `388c8400` had a quiet 32-core machine, with 10.55M subscribers and 76M edges, a new seed for each run, and no stream. The script checked the grouping by `src` against DuckDB's answer.

| Median, ms | 20 workers | 20 again | 8 workers | Target | Workers' CPU |
|---|--:|--:|--:|--:|---|
| Two hops | 11 | 11 | 10 | 50 | |
| A path | 24 | 23 | 22 | 50 | |
| Filtered top-k | 121 | 124 | **211** | 200 | 58 to 70 ns a subscriber |
| Edges by `src` | 1,702 | 1,686 | 3,873 | | 150 ns an edge |
| The same by an export and DuckDB | 19,714 | 16,361 | 18,229 | | 292 to 362 |
| Edges by `dst` | 1,622 | 1,619 | 4,030 | | 140 to 151 |
| Edges by day | 2,480 | 2,465 | 6,507 | | 223 to 250 |
| Edges to a range of numbers | 149 | 144 | 293 | | 10 to 12 |

A scan takes about three times one worker's share of its CPU, since scans rest half the time. So top-k meets its target up to about 1.2M subscribers a worker.
Passing over second copies without checking their seals would save part of that, but an id that had changed in memory could then pass for a second copy, and its row would be missing from an answer.

The 503 did not come back, and its text was not kept. By these figures it was the limit of 30 s: the grouping needs 11 s of CPU, so three workers need 11 s with a core each, and they had a fraction of that.

Six runs of `bench --log kafka --workers 20 --subscribers 5000000 --bulk --rate 100000 --greedy ABUSE` were to compare freshness there, two in each 260 s. Only one ended in that time, so they show nothing.
One pair then ran there on the local log, with 16 workers, 2M subscribers and 50,000 updates a second for 12 s, unverified. Freshness p99 was 61.5 ms without the greedy reader and 87.0 with it, or 1.41 times.
The median went from 33.7 to 52.4 ms. The reader got 22 answers and 173 refusals.

`bench --workers 2 --subscribers 300000 --window 7d --programs suspicion --bulk --rate 4000 --reads 500 --duration 15 --verify sampled --greedy ABUSE` ran on the same cores, in turn.
The load fell from 170 to 50 meanwhile, and moved the figures more than the queries did. The greedy token got 13 to 20 answers in a run, and about 165 refusals.

| Freshness p99, ms | Seed 61 | 62 | 63 |
|---|--:|--:|--:|
| `none` | 316 | 238 | 81 |
| `queries` | 259 | 119 | 85 |

## Rules

Homes already kept each changed row as it was and as it became, so a rule is a threshold of 1 on a condition, and resuming, gaps and replicas needed no change. What a rule may read follows from what
is kept: one program's row, and no ids, since changes of ids alone are left out. Programs shared 4 MiB of history, which counters would have filled in seconds, so each now has its own.

After a gap, Kafka's feed queries the rule at some later superstep. Resuming from there would lose the alerts between, and sending the matches at once would put older alerts after them.
So it holds the matches until their superstep's turn, and keeps no place until they are sent.

## The past

Recomputing the past is unsound, since logs are trimmed and models change, and alerts have gaps. So history is snapshots of what was served. A case is matched from its original members each time, since following
it from one match to the next would let it drift to another ring.

The console gets both through its gateway, which reads the same files from its own place. The crate `past` has the formats and the matching, for the commands and the gateway alike.

| Where the console's cases could be | |
|---|---|
| The members in the address | It needs no server, but 1,024 numbers make 13 KB, and there is no evidence and no list |
| The browser's storage | A colleague cannot open the address |
| The cluster's store | It needs no setting, but whoever takes snapshots could then overwrite checkpoints, and a restore begins with an empty store |
| **A place of their own** | One more setting, which `up` fills in |

A gateway reads each snapshot whole, so it takes files of up to 128 MiB, two at a time. Reading only a footer and one row group would lift that limit, and needs ranged reads in `Store`.

## Who set a mark, when and why

| Option | |
|---|---|
| A note in the object store, written by the gateway | It is not atomic with the mark, and the gateway knows neither whether an id was a repeat nor whether a condition held. Backups would lack it |
| A table in the leader's sequencer | That is saved whole every 3 s. The leader also does not know the marks that 0.1.0 set, and so cannot judge a condition |
| A new column of the graph | Exact, but bases, deltas, migration, compaction, seals, undo records and pieces would each have to carry it |
| **The note in the log's record, and then in front of the vertex's activity bytes** | Exact, and all of those carry it unchanged |

The leader sends a wave's notes to every worker, and a mark carries its note's index in bits that it did not use. So routed updates keep their size.
A graph with notes and no call fields still skips the expiry of activities. By the layout, it pays up to 2 bytes a slot for the table of pages. That was not measured.

A mark that is repeated keeps its note unless the repeat gives a reason. With "the last write wins", a nightly list of flags would have erased what analysts wrote.
Removing a mark removes its note, since nothing else would ever free that memory. Only the audit log says who removed one. `verify` does not compare notes; the simulator's scenarios with fields do.

## Found on the way: Kafka with TLS was too slow for a bulk import

`--greedy` gives a cluster tokens, and `up` then runs Kafka with TLS. Its Java had only the quick compiler, which does AES-GCM at 45 MB for a second of CPU, against 3,900 with the optimising one.
So some piece of each chunk's copy timed out in the queue, and each retry logged the whole chunk again. The first guesses were wrong: that claims of sources waited for the leader, and that the machine was only busy.

One run each of loading 1.2M subscribers, which make 113 MB of chunks, on 4 cores of a busy machine:

| | Loaded in, s | Chunks stored, MB | Log, MB | Requests to log one |
|---|--:|--:|--:|--:|
| TLS, as it was | not in 240 | 24 | 182 | 120 |
| A gateway goes on from the piece that failed, one at a time | not in 240 | 66 | 195 | 62 |
| **That, and the optimising compiler** | 56 | 113 | 113 | 24 |
| That, without TLS and with the quick compiler | 47 | 113 | 113 | 24 |

Brokers that listen with TLS now get the optimising compiler. Other nodes keep the quick one, which starts sooner on a crowded machine.
