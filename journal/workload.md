# A call graph that nobody holds

Three billion edges do not fit in the machine that generates them, yet the stream must expire only edges that are live,
never insert one twice, and look the same after the graph has been replaced five times.

**Chosen:** the graph is a pure function of the seed and a *day*, one cell a person, and the stream is the difference
between days. A coin for each pair says which of the two may draw the other, so duplicates can arise only within one cell.
People move by swapping seats, and a tie is settled by who sat where on the day it was drawn. `testing/workload/tests`
replays it into a plain graph that insists that every change changes something.

Two other designs were ruled out on paper and not built. Keeping the live edges takes tens of gigabytes at full size.
Redrawing each tie on its own would be quicker, but once people move, two ties of one person can reach the same other.

## What went wrong on the way

| | First | Then |
|---|---|---|
| Sigma of out-degree (0.9 wanted) | 0.78, with ties spread at 1.1: returned calls even everyone out | 0.90, with ties spread at 0.95, once those who place more calls also return more |
| Base edges a second, one core, 400M subscribers | 3.1M | 4.6M to 5.1M |
| Updates a second, likewise | 0.52M | 0.91M to 0.96M; 4.6M with repeat calls, 1.3M sparse |

The speed came from reusing yesterday's ties, skipping cells with nothing due and circles that are full, and cheaper
hashing (`cargo run --release -p tidewater-workload --example speed`, on a busy machine). One lane stays just short of a
million a second, since it draws all of a cell's ties to change one. Lanes are independent, so use two.

A test of steadiness showed the share of edges in triangles sinking from 0.51 to 0.48. The model was not drifting: the test
ran its lanes at different paces, so they disagreed about who had moved. At equal paces it stays within 0.482 to 0.487.
Uneven lanes keep every expiry true, but they do blur the structure.

One visit's changes all touch one person, which would flatter an incremental engine. Each is therefore delayed by a hash
of its edge. At full size, 10,000 consecutive changes touch about 19,000 different subscribers of a possible 20,000.

## Limits

- An ordinary mover's ties follow over a week of churn, as they would in a sliding window. `--relocation` moves them at once.
- A household has few ties to offer, so a redrawn tie is often the same one, and makes no change. The stream has a smaller
  share of home ties than the graph, in which they are about 39%.
- Below about 180,000 subscribers there are too few hubs for the largest to touch only 1.5% of everyone. They keep their
  5% of ties, and are larger.
