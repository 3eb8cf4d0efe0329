# Stray dates in a replay without an end

## The problem

With `take_old_calls` and no `until`, any date up to the present moves the window. A stream's call that was a month late ended all others, and a file's strays were seen only behind a gap of a whole window.

## The options

| Option | Verdict |
|---|---|
| Demand `--until` | Replays that are right today would no longer start |
| Refuse every jump of over a window | Refuses three calls and a fourth next month, which is how people try a window out |
| Refuse whatever ends most of the graph | The first call after a quiet weekend does that too, [as before](until.md) |
| **Refuse a jump of over a window by fewer calls than it ends, if those are at least 100. A file's few last rows are also refused if they end most** | Chosen. A file has all its rows at hand, and its strays can be imported alone |

`CallTimes` counts calls by hundredths of a window, and gives each *tail*: the calls after some time, with what they would end. Gateways and importers both judge by it.

For a true gap we first had `advance DATE` move stream time, and then lower `until`. The first would end calls by a command that never has. The second makes dead letters of a feed's next calls. So the ways on are those that existed: a file, or `advance now`.

## What remains

- A stream's lone call that is less than a window ahead ends calls early, and several such can walk through a window. No rule on the log can tell them from a thin history. With `--until` the graph at that date is right all the same.
- An undo that leaves only old calls makes a replay of the cluster again. A forget that was sent meanwhile, while a file of today was in, keeps the clock's date, and the calls that it keeps out are counted.
- A cluster whose files have all been undone may move its window back. A stream's very first call that is on its way at that moment is not fenced out, as it is in a new cluster.
