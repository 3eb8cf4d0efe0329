# SQL on what is not kept, tried by someone else

[Bounds and probes](sql-doubts.md) were tried on real processes with default settings. 10,989 calls were imported into four clusters: a week's window with fields and without, no window, and one of 20 minutes.
DuckDB had the same calls. The queries were the released manual's, an analyst's twenty, and about fifty that were written after reading the planner.

## Wrong answers with status 200

| Query | It gave | The cause | Now |
|---|---|---|---|
| `sum(0.5 + 0.528949 * weight + ...)`, with eight such terms | 1.0 for 43,059.68 | Denominators were multiplied, and both parts saturated | They have their least common multiple, and any overflow is refused |
| `SELECT src, time FROM edges ... ORDER BY time DESC` | The latest caller was not first | Ties, and each caller's day begins at another second | Refused unless the order is certain |
| `sum(CASE WHEN time > T THEN 0 ELSE 1 END)` on `calls`, and the same with `NOT` | 2,392 for 5,413 | The span was taken from the comparison, whatever was done with its outcome | The span is that of the calls which add something |
| `SELECT DISTINCT time - time % 86400 FROM calls` | One day for seven | Only `GROUP BY` counted as grouping | Refused |
| `calls` of the last ten minutes, after an import without fields | 0 for 575 | Only calls with fields were looked for among the omitted | Refused, or marked if the table has other rows |
| `max(duration)` over a call of more than 65,535 s | 65,535 | No probe | Marked, and `duration > 86400` is refused |
| The rule `hour_unanswered >= 300`, for 400 among 2,000 calls | No alert | About 200 are among the 1,024 that are kept | An alert with `"matches": false` and `"complete": false` |

## The choices

**Orders.** Refusing every order by a rounded time was simplest, but it refuses sound queries: `ORDER BY time DESC LIMIT 1` was refused even for a number with one edge. No single row shows a doubt about an order, so a probe cannot find it.
The gateway now fetches one row more than the limit, and checks that each row is surely before the next.

**Overflow.** A flag on each batch would cost every query a little, and a stream would learn of it after its header had gone. Floats would lose what fractions were chosen for.
So the planner bounds each expression by the sizes of its columns, and only one that could overflow gets a probe. Whole numbers are covered too: that they saturated was documented, but nobody can use such an answer.

**Calls without fields.** A caller's edges count all its calls by tick, and its buckets those with fields, so the difference needs nothing stored. Refusing whenever there is one would leave a cluster with a few such calls no way to ask about a span.
The probe reads the callers' edges, so a span over all of `calls` now costs about as much as a scan of `edges`. That was not measured at scale.

**Rules.** Letting a doubt count as a match would break "a query plus the alerts equals a later query". An alert that says `"matches": false` keeps that true for a reader who knows nothing of caps, and tells one who does.
The interval arithmetic runs only for a batch of changes in which a column that the rule reads is at a cap.

## What held

With a window of 20 minutes, and without one, every comparison of a time was right or refused. `CASE` with awkward texts, negative and null fractions, `OFFSET` and `BETWEEN` on averages equalled DuckDB's answers.
Of the released manual's examples only the two that compare a rounded time are ever refused. Snapshots have signed counts, and say which rows are at a cap.

The tests that came with the first change were compared with their predecessors. None was removed. Those that changed either expect what is now valid or exact, or moved a refused form into `test_limits_of_knowledge.py`, which holds it against all calls.
`benchmarks/queries` still grouped by a rounded time, and now uses `time_min`.
The random queries no longer have a caller at exactly 16 handsets or 8 cells, and that file has one beyond both. The older check that a null is no huge number fails only on its truncated average: with 1.5 in place of 1 it holds, with and without its control.

## What is left

- A call of over 65,535 s counts as that in `seconds` and `hour_seconds`, and leaves `calls` that much after its start. Nothing stored says that there was one. Marking every sum of that size would mark every call centre.
- A threshold on a column of `recent` says nothing of a caller whom the cap keeps below it, and a feed's catch-up only warns. A rule's arithmetic still saturates.
- A query of `calls` that names no time still asks about the table, so without fields its count is 0.
- `HAVING` cannot compare a key that is a fraction, and `first_time <= time` is refused though it always holds.
- A capped caller marks any span of `calls` within the hour of its latest dropped call.
