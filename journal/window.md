# A window that slides for each call

## The problem

The first rule dropped an edge a window after its latest call, and until then kept every call that it had ever had. Sixty-one calls six days
apart weighed 61 under a window of a week, where two were in it. So weights, and with them scores, depended on the cluster's age.

No check could see this, since the reference and both audits implemented the same rule faithfully. The benchmark hid it too: its edges
left by `expire` rows, and a real feed sends none.

[The new rule](../docs/reference/api.md#the-window) ends each call by itself, at the first turn of its caller that is a window later. An edge then needs
at most eight counts and no exact time.

## What follows from the rule

**The order of inserts no longer matters.** Whether a call counts depends only on its own time and on stream time. Each update used to carry
the horizon that it met in the log, and each bulk chunk a clock. Both are gone: a wave says where stream time moves, the window moves there first, and
the updates are applied afterwards. The audit's load no longer has to steer round the window either.

**Only the caller's end keeps the counts.** Its owner sends the callee's owner the weight that is left, in the exchange that delivers the updates, so a
superstep has no more exchanges than before. It sends the weight and not a difference, which a saturated sum could not take. The checksums that
balance the two ends now cover weights alone, and a contact's `last_call` takes a second question, to the owners of those who called.
Counts at both ends would need no messages, but a callee's end would be visited at every one of its callers' turns. That was not built.

**The counts are a ring,** indexed by the number of the turn. Counts relative to the present would have to be shifted, which would copy and
journal every tie once a step. With a ring, journals, bases and migrating vertices know nothing of stream time.

**The index for expiry is a list of vertices for each second of the step,** at four bytes a vertex. It replaces the earliest time that each page
kept, all of which were read in every superstep. A jump in stream time visits each caller whose turn came once, however many turns it missed. A hub that calls
is scanned whole at its turn, since the rule ends a seventh of its calls in that second anyway. How long that takes for millions was not measured.

## A tie in eight bytes

A tie has 27 bits for the neighbour, 11 for the two weights, and 26 for when its calls were made. Without a window that is a minute. With one it is the
position of the fullest turn and three bits for each of the other seven, and the fullest has what is left of the weight. Three bits for all eight would overflow
whenever eight calls fell on one day, as they do when an import has one row for each edge.

`tidewater bench --subscribers 1000000 --workers 2 --placement hash --bulk --rate 20000 --duration 15`, three new seeds, every run verified. The three
runs of each seed ran side by side, on 32 cores that other work kept at a load of about 50, so the p99s say little.

| | Bytes an edge | Workers' CPU seconds | Freshness p50, ms | p99 |
|---|---|---|---|---|
| `1638789`, ties of 12 bytes, no window | 80.6, 79.3, 79.4 | 20.4, 17.4, 20.9 | 14.6, 17.0, 13.2 | 74, 100, 41 |
| Ties of 8 bytes, no window | 72.3, 72.5, 72.1 | 18.4, 16.6, 19.4 | 15.0, 16.4, 12.5 | 95, 48, 50 |
| `--window 7d`, with 50% of edges called on several days | 75.2, 75.3, 75.4 | 21.1, 19.7, 25.5 | 12.2, 13.1, 10.2 | 70, 117, 64 |

Under the window each call changes the graph twice, once as it comes and once as it goes. Its base graph takes twice as long to load, since it has a row
for each day of each edge, and more to generate.

**The price is heavy edges.** A weight over 30 at the caller's end, or over 62 at the callee's, no longer fits, where 254 did. At first such a tie
was kept a second time whole, with room for all eight counts. `0b59ac6` keeps weights and counts in separate lists. The worst case is a graph
in which every edge weighs 100. With 500,000 subscribers and no window, one run each:

| | Bytes an edge |
|---|---|
| Ties of 12 bytes | 71 |
| 8 bytes, and one list of whole ties | 149 |
| 8 bytes, and two lists | 88 |

## Benchmarking it

For a cluster with a window, the generator takes an edge's weight as its rate of calls, and sends no expiries. Stream time follows its progress through the
subscribers and not the clock, so the graph stays level at any rate, and through surges. With 20,000 subscribers it had 7.7 edges each at the start, and 7.5 some weeks later.

- **Wrong guess: as many calls a week as the weight gives the same graph.** It gave 9.0 edges a subscriber, since an edge outlasts its tie by up to a window.
  At 0.65 calls it is 7.5.
- **The first version lost 4% of the graph in its first seconds,** and freshness p99 was 3 to 4 s, on a very busy machine. The generator holds calls back to
  scatter them, and began with empty queues, so stream time ran ahead of the calls. Filling the queues with the last day's calls left the same
  loss, because those edges were in the base graph already. They are now filled with fresh calls.
