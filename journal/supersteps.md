# What a superstep computes, and when vertices move

These choices came before the engine. Their figures are from throwaway prototypes, which are not in this repository, so no commit
holds the losers. [peers.md](peers.md) and [placement.md](placement.md) measure the real thing.

## The problem

Each superstep must equal a run on one machine, whatever has crashed or moved, and must be fresh within about a second. In a graph of
3 billion edges, a second brings 200,000 updates: one for every 15,000 edges.

## What a result is

| | After a crash | Checking a result |
|---|---|---|
| As in Pregel: one round a superstep, from the values of the last | Values must be saved, and the same supersteps replayed | Needs the whole history |
| **All of a program's rounds in each superstep, as if from scratch** | Only edges are needed | Needs the graph at the cutoff |

Only the second was built. Its price is a dozen exchanges a superstep, which is why [routes](routes.md) matter, and that a program
must have a fixed number of rounds and use whole numbers.

## Rerun, or recompute what changed

One thread, 4M subscribers and 30.7M edges, on a shared machine, so allow 30%. After each batch, every round's values were compared
with a run from scratch.

| | A rerun | Incrementally: one second's share of updates | Ten seconds' | A hundred seconds' |
|---|---|---|---|---|
| `fraud` | 12.7 s | **0.06 s** | 0.58 s | 4.5 s |
| `cdlp` | 18.8 s | 0.56 s | 2.7 s | 11.4 s |
| `pagerank`, with 16 bits of fraction | 6.2 s | 8.5 s | 8.6 s | 13.2 s |

So each vertex keeps its value for every round, and only those whose inputs changed are recomputed. That costs memory, most of all
[for mirrors](memory.md). It fails for PageRank, where one second's updates changed 46% of all values. The engine therefore turns a
round in which much has changed into a *sweep* over every vertex.

Differential dataflow would have given exact incremental results ready made. But it places by hash, and its `cdlp` took 0.5 s of CPU for 500
changes to a graph of 1M subscribers, where a plain rerun took 3.6 s. It became [the peer to beat](peers.md).

This weakens the case for placement. With only changes sent, `fraud` makes little traffic even by hash, so placement is always
measured against *incremental* hash placement, and [does not always pay](runs/placement.md#where-it-does-not-pay).

## When a vertex moves

| | A message on its way to the old owner | Cost |
|---|---|---|
| At any time, and the old owner forwards | Must be neither lost nor doubled, over several moves and any crash | None, if it is right |
| **Between supersteps: offer, grant, announce, ship** | There is none | Four exchanges, while the next superstep waits |

Only the second was built, so this is a choice by argument. The waiting proved to be a real cost, and took two more rounds of work:
[one-machine.md](one-machine.md#rounds-of-placement) and [building.md](building.md).

## Finding a vertex

A map of all 400M owners on every node would take gigabytes each, and every move would have to reach all of them. Instead a vertex has a
*home*, fixed by hash, which records its owner and serves its results. A read is then one hop, and never races with a move. The price is
that routing updates and publishing results cost as much with a good placement as with none.
