# A recovery could begin on too few workers to number the graph's vertices

## How it showed

It was read in the code. It takes over 134 million vertices, and no cluster that large was run for it.

## Cause

A coordinator [waits for enough workers to hold the graph](replica-shrinks-below-its-graph.md), but it counted only memory, and that only under a `memory_limit`. Too few workers would have met the assertion
on slots in every epoch, until more came.

## Fix

The figure that workers report of the graph's size is now that of memory or of slots, whichever is shorter. Every worker counts as the fullest, so that a hub's owner is allowed for.

As for memory, only a worker that has completed a superstep knows the figure. A start of everything on too few workers is therefore not held back, and more workers mend it.

## Test

`a_graph_needs_enough_workers_to_number_its_vertices_even_without_a_memory_limit`, which fails with the fix undone. The waiting itself has the tests that it had.

## Cost

The estimate is high, since fewer workers have fewer mirrors between them. A graph of over 134 million vertices may wait for workers that it could have done without.
