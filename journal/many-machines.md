# Hundreds of machines

## The questions

The brief's cluster is 600 small workers, and nothing larger than 115 machines has run. On one machine 200 workers share 32 cores, so their times say nothing.

1. Do 600 workers, each on a machine of one core, form an epoch, load a graph, and keep it fresh and exact through the loss of one?
2. Does migration pay there? It should send at most half of hash's bytes, and have 0.7 of its freshness at p99.

A hundred machines go first, and the 600 follow only if those work.
