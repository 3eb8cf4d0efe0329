# A first import that cannot be placed is acknowledged, and may not fit

## How it showed

[The manual](../finer-rules/workers.md#memory) admits it, and it was not reproduced on real workers. With a `memory_limit` of 2 GiB or more, a first import is charged as a call graph that will be placed. One without communities that nearly
fills the workers is acknowledged, and they then stop within their limits until there are more of them. Nothing is lost, but P56 says that no graph stops the computation.

## Cause

A gateway can count a graph's vertices and edges, but not know how well it will divide.

## What was tried

Nothing was built. To charge for the worst, as smaller workers do, would refuse [the import of the full size](../full-size-import.md), which fits, beyond the first part. The rest would come in pieces, each with a full run, and unplaced.
The gateway cannot choose between the two, since their sketches are the same.

## Fix

The default is now the safe one: workers of any size are charged for a graph that does not divide. What finds no room comes in further pieces, once the first has been loaded and measured.
`imports_have_communities` gives the old prices to an operator who vouches for the graph.

## Test

`a_first_import_is_charged_for_its_graph_and_is_taken_to_divide_only_on_an_operators_word`. It replaces an expected failure, in which 56 workers of 2 GiB took every chunk of a billion random pairs.
Both only estimate the memory, since real workers would need gigabytes.

## Cost

Without the setting, a first import that fills over about a third of large workers comes in pieces, and only the first is placed beforehand. At the full size that may take hours. Not timed.
