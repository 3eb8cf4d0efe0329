# SQL on what is not kept

[A second trial](sql-tried.md) supersedes what this says of orders, and of rules at a cap.

## The problem

A trial with 2.3 million records asked twenty questions, and four got wrong numbers with status 200. Edges of the last hour were 437 for 21,510, since their times are rounded to a day.
A day's seconds from `calls` were 99,708 for 1,229,851, since it has one hour. A caller's 5,000 calls counted as 1,024, `HAVING avg(weight) > 1` missed an average of 1.75, and in pandas 0 less 2 was 2^64 - 2.
The manual stated every one of those limits, and its own examples fell into the first.

## The options

| Option | Why not |
|---|---|
| A note with each answer | The number is still wrong, and a script never reads the note |
| Refuse every comparison of a rounded time while planning | It refuses sound queries too: any bound on a whole minute without a window, `time <= stream_time()`, and a number whose calls are all far from the bound |
| Refuse whatever reads a caller at a cap | One mass caller, which is what analysts look for, would make `calls` useless. Eight cells in a week are ordinary |
| Carry doubts through the pipeline | One scan, but groups, partial results and merging all gain a state, and a stream learns of a doubt after its header has gone |
| **Bounds, and a probe before the scan** | Chosen |

A rounded or capped column is bound as `Within(low, high)`, and the scan crate has interval arithmetic. A *probe* is an ordinary pipeline that looks for one row whose part in the answer is open.
The query's own pipeline then loses its bounds, and is what it was before. A rounding refuses the query. A cap marks it, since what is kept is still true and useful.

Missing rows have no bounds, so workers have two more tables that say which callers have omitted calls or links. Buckets count every call by its hour of the day, so the hour of the latest dropped call is known without storing anything.

The price is a second scan for queries of `calls`, `links` and capped columns, and a third for a span of `calls`. It was not measured at scale. A refusal comes with the first page that has a doubtful row.

## Smaller choices

- `time >= stream_time() - 3600` on `calls` misses calls of no length in exactly one second. Refusing the plainest query for that would help nobody, so it is marked instead.
- Floats would make `weight * 1.1 > 11` hold for 10, and sums depend on their order. Fixed point would make a third times three less than one. So a fraction is two integer expressions, and becomes a float only to be shown or ordered.
- The caps are not in `Schema`'s stored form, which replicas of two releases compare. They are looked up by the counters' names and columns.
- An export gains `complete` only if some row needs it. The CSV of `activity` has it on request, since scripts read that file by position, and nearly every real one has a caller with eight cells.
- A rule still judges a capped caller by what is kept. Taking the upper bound would have made every sender of bulk texts match every rule on seconds.

## Late calls and new rules

A call that comes three hours late is never recent. Only workers know exactly which calls those are, and only after the acknowledgement. So a gateway counts those that ended an hour before the newest time that it knows: the last superstep's, or its own latest write's.
That can miss a call that another gateway's write has made late within the same superstep. The Rust client logs the warning, so imports and feeds need no code for it.

A rule's feed already sent every match after a gap, and now does so when it first starts. A threshold's feed does not: its readers expect each record to be a crossing, with a previous score.

## What is left

Intervals are wider than the truth, so `time - time = 0` is refused. An answer is marked if any row that passes its filter is in doubt, even one that its `LIMIT` drops.
A rounded time that is only selected is shown rounded, as it always was.
