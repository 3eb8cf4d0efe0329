# A first import that cannot be placed is acknowledged, and may not fit

## How it showed

[The manual](../finer-rules/workers.md#memory) admits it, and it was not reproduced on real workers. With a `memory_limit` of 2 GiB or more, a first import is charged as a call graph that will be placed. One without communities that nearly
fills the workers is acknowledged, and they then stop within their limits until there are more of them. Nothing is lost, but P56 says that no graph stops the computation.

## Cause

A gateway can count a graph's vertices and edges, but not know how well it will divide.

## What was tried

Nothing was built. To charge for the worst, as smaller workers do, would refuse [the import of the full size](../full-size-import.md), which fits, beyond the first part. The rest would come in pieces, each with a full run, and unplaced.
The gateway cannot choose between the two, since their sketches are the same.

## Test

A script would need tens of millions of rows and several gigabytes, so a unit test of the admission is the expected failure:
`expected_failure_a_first_import_without_communities_is_taken_whole_though_it_cannot_fit`, in the gateway's `writes/open_bug.rs`. It offers 56 workers of 2 GiB the sketch of 180M numbers with a billion random pairs.
Every chunk is taken, although two thirds of the admission's own price for such a graph, undivided, is more than 1.25 times the limit. The test fails once any chunk is refused, as the 159th was with a limit of 2,047 MiB. It shows the acknowledgement, and only estimates the memory.

## Cost

None.
