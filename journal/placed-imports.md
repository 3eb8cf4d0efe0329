# Placing an import before it is loaded

Every import landed by hash and was then moved, with its edges, mirrors and values. With 2M subscribers on 8 workers, the first result cut 87.5% of
the edges and the settled one 14.2%. Between them lay 5.1M moves, four fifths of the workers' CPU, and a peak of 2.4 times the settled memory.

## Where to partition

| Option | |
|---|---|
| In the importer, which sends a plan ahead of the rows | A prototype on one machine worked, at 15 bytes an edge. That is 44 GB at the full size, more than any machine in the cluster has. One client must see every edge, which rules out loading in slices. The plan is untrusted input that needs an API, a format and a place in the store, and it fits only one number of workers |
| Load by hash, and build before computing any values | The hashed graph's mirrors alone take more than the settled size, and every vertex still moves about three times |
| Stream the vertices past a greedy rule (LDG) | The prototype cut 63% after one pass and 46% after twenty, where clustering cut 16% |
| In the workers, on bare edges, from a first reading of the log | Chosen. It needs nothing of clients, its memory and work are spread as the graph's are, and there is no plan to lose, damage or forge. A replay gets it for nothing. The price is reading the import twice |

Only the last was built into the product, so there is no like-for-like comparison with the first.

## How

Under hash placement nearly every neighbour is remote, and mirrors would outweigh the edges. So the partitioner has none. Each worker tells each peer
once which nodes it will want to hear of, arc by arc, and the peer then sends bare labels in that order. An arc takes ten bytes, and is read in sequence.
Nodes choose in eight batches, which bounds the messages and keeps most neighbours from swapping labels. A label's home grants or refuses each
newcomer, so limits on load hold exactly. Clustering and refining are the same code with different scores.

A plain import comes in batches of 10,000 that look like any stream's. Guessing from their size would have held back the results of a feed that is
catching up, so the source's name says it: `tidewater import` already began its own with `import:`.

## What decided the cut

I first gave every level four rounds, as the prototype had, and got 17.6% against the engine's 14.2%. I expected the packing or the refinement to be at
fault. It was the clustering: the second level was contracted while towns were half grown, and no refinement undid that. With 1M subscribers on 8 workers:

| Change | Nodes after the second level | Cut |
|---|--:|--:|
| Four rounds everywhere | 23,754 | 17.4% |
| Eight on the first level | 18,505 | 17.7% |
| Moving on ties | 24,585 | 17.7% |
| The same, and more rounds of refinement | 24,585 | 17.1% |
| 10% of slack on the coarse levels | 23,754 | 18.7% |
| Eight rounds on the coarser levels | 3,865 | 15.7% |
| Twelve, or twenty | 556 | 15.3% |
| Twelve, and more refinement of the vertices | 556 | 15.2% |
| The same, with clusters allowed to grow only twentyfold in a level | 30,815 | 17.8% |
| The same, with first clusters of a quarter the size | 45,637 | 16.3% |

So the coarser levels now run until they converge.

## Results

Each row is one run on 8 workers, in the dev profile, on a machine of 32 cores whose load average was 100 to 300, so wall times say nothing and are left
out. Memory is the workers' anonymous resident bytes for each edge, sampled several times a second. CPU is the workers', until placement has settled.

| | First cut | Settled cut | Moves | CPU seconds | Peak | Settled |
|---|--:|--:|--:|--:|--:|--:|
| 2M subscribers in chunks, before | 87.5% | 14.2% | 5,142,265 | 262 | 198 | 82 |
| Placed | 14.6% | 14.6% | 0 | 93 | 117 | 67 |
| And compacted before the full run | 16.0% | 15.4% | 11,933 | 96 | 102 | 71 |
| 3M through the log, another seed | 14.7% | 14.4% | 9,802 | 134 | 102 | 67 |
| The same, compacted afterwards, but with freed memory returned at once | 13.8% | 13.8% | 0 | 157 | 88 | 64 |

No building followed any placed import. The partitioner holds 30 to 50 bytes an edge, most of the time under 40. Compacting earlier cannot change the cut: the
differences between such rows are those between runs, which draw different homes. My first version of it kept the slots of the last migration step's
arrivals, which the simulator's storms found at once.

## What is left

[A later entry](planning.md) tells how the partitioner was made cheaper, and its cut steadier.

The [import of the full size](full-size-import.md) has since dealt with the first three of these.

- The peak is still above 1.25 times the settled size. It is no longer the import's: it is the full run's lists and messages, and then the pass by which
  placement estimates whether to build.
- With a `memory_limit`, gateways assume a kilobyte for each waiting row, so they pause a large import early and only its first piece is placed. The preview
  knows how many vertices and edges there really are, and could tell them.
- The largest run had 3M subscribers, on one machine. A preview ends after five minutes, however much of the import has come.
- The cut varies from run to run on one graph, from 1.03 to 1.12 times what building reaches. I have not found out why; the packing is greedy, and never swaps two nodes.
