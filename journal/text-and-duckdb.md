# Text in SQL, the table of marks, and DuckDB

## The problem

Of an analyst's twenty questions, nine were answered, seven refused and four answered wrongly. [Bounds and probes](sql-doubts.md) turned the four into refusals. The seven needed `substr`, the reasons of flags, joins, window functions, or the past.

## Texts as values

A scan has one type, a 128-bit integer. A text was its position among the statement's own quoted texts, which cannot stand for the digits that `substr` makes on a worker.

| Option, each weighed on paper | |
|---|---|
| `substr` of a number gives a number | `'07'` and `'7'` would be one group, and `CASE ... THEN 'home' ELSE substr(...) END` would have no type |
| Columns of strings in batches, groups and partial results | Every operator would gain a second form, for two columns of one small table |
| **Digits are packed, and any other text is its packed beginning and its place in a list** | Chosen. Both kinds sort together by their bytes, so groups, orders and sets needed no change |

`LIKE` and `substr` of a listed text are worked out while planning, for just the texts that the operand can have. `substr` makes new texts, which move the others' places, so such a statement is planned again. At first each pass had its own budget of terms, and one statement of the test of planning costs took 789,000 allocations. With one budget for all it took 266,000.

## Marks

The list of texts must be complete before any value means anything, so the gateway reads all marks and then plans. Workers could have scanned them with the patterns pushed down, but could not have grouped or sorted by reason. The price is that even a query of one number's mark reads them all.

## DuckDB

| Option | |
|---|---|
| Views that fetch from a held pin when they are first used | A pin lapses after two idle minutes, which is every notebook. Renewing it would hold a superstep in the workers' memory for hours |
| **Copy the tables on one pin, and release it** | Chosen. The caller narrows each table by a condition |

DuckDB knows nothing of what the cluster has rounded or dropped, so plain copies would have brought the four wrong answers back. The rounded times are therefore left out, and the hour of calls is called `recent_calls`. `calls` took three tries.

1. It was left out if the cluster had dropped any. DuckDB then read whatever Python variable was called `calls`, as the README's frame is.
2. It was a view with `LIMIT (SELECT error(...))`. For `time < T` with an old `T`, the table's statistics showed that no row could match, the error was optimised away, and the count was 0.
3. It is a view that calls a table function, whose argument raises the error while a query is bound.

## The twenty questions

`simulate --subscribers 100000 --fields --society towns` gave 3.6 million records of one week. They were imported with `--window 7d --programs suspicion,degrees,activity,recent`. DuckDB computed the true answers from the same file, with the cluster's scores, and NetworkX the path. Each question went to the cluster as it was written, and if refused, to `client.duckdb()`.

| Outcome | Questions |
|---|---|
| The true answer, from the cluster | 10, among them the prefixes and the flags' reasons. The path is right, though marked as perhaps not the shortest |
| The true answer, from `duckdb()` | 2: a join, and the ranks within each community |
| An answer that is marked as not complete, and differs | 1: the cells of suspects, of which each keeps eight |
| Refused as written, and true once asked in another way | 4. Who rang back, and overlapping calls, are answered for the last hour only. The last hour's edges are counted from `calls`, with `>` for `>=`. The past comes from a snapshot |
| Refused | 3, which need exact times or durations of a whole day |

So 13 are answered as written, and 17 with some rewording. None gets a wrong answer that is not marked. The last three would need an archive of the calls.

Seeded expressions of `substr`, `LIKE`, `ILIKE`, `ESCAPE`, `CASE` and `coalesce`, on nulls, negative numbers, quotes, backslashes and letters beyond ASCII, are held against DuckDB in `python/tests/test_texts.py`.

## What it costs

These are medians of three or five runs, in milliseconds, with the tests' build, two workers and eight cores of a busy machine. The worst run was within a quarter of each. Scans take at most half a core of each worker. One number in a hundred was flagged, with a reason for each hundred. `benchmarks/queries` has such queries too.

| | 100,000 subscribers, 748,000 edges | 4M subscribers, 30M edges |
|---|--:|--:|
| Edges grouped by `dst / 10000000`, for comparison | 108 | 3,896 |
| Edges grouped by `substr(dst, 1, 5)` | 180 | 5,809 |
| Edges with `dst LIKE '%7_7'` | 58 | 2,285 |
| Subscribers grouped by a `CASE` with `coalesce` | 19 | 483 |
| The top scores, with `LIMIT 100 OFFSET 900` | 20 | 421 |
| Marks with `LIKE`, grouped by a `substr` of the reason | 13 | 164 |
| `duckdb("subscribers", "marks")`, once | 300 | 4,400 |
| `duckdb()` of everything, once | 1,300 | 43,300 |
| The memory of that copy | 39 MiB | 1,557 MiB |
| Joining all edges to their callees' scores there, once | 30 | 1,000 |
