# Hubs

## The problem

The largest hub has six million neighbours. Treated like any vertex, it is rescanned whenever one of them changes, and its
owner is sent every one of their values in every round. In an early prototype three quarters of CDLP's scanning was at hubs.

## Options

| | The hub's owner gets | Work for one neighbour's change |
|---|---|---|
| Scan | Every changed value, and keeps them all | The hub's degree |
| Each worker rescans its own part and sends a partial result | A map of labels from each worker | That worker's share of the degree |
| A running tally at the owner, from mirrors | Every changed value, and keeps them all | Constant |
| **A running tally, from changes combined on each worker** | One item for each worker and key that changed | Constant |

A program chooses: `Scanned` is the first row and always right, `Tallied` is the last, and `Ignored` sends nothing, which
suits `fraud`. The middle rows were not built.

## What made it hard

Whether a vertex is a hub must be agreed by every worker with a neighbour of it, in the same round. Three things settle it.

- **The engine's hubs are not the program's.** Being one changes how a vertex gets its inputs, never what it computes. So
  promotion may lag and have hysteresis (at 1,280), with no effect on any result.
- **The directory carries the bit.** An update then arrives knowing whether its other end is a hub, so the first round's
  votes can go out in the first exchange.
- **Demotion cannot lag.** One batch can take a hub to any degree, and `fraud` then needs its neighbours' values at once.
  That superstep pays one more exchange. A first plan gave both directions hysteresis, and was wrong for this reason.

A tally keeps its leader lazily, and rescans its keys only when the leader loses votes.

## Left over

When a hub's *own* value changes, its ties are scanned to find who listens. That never happens for a call to a `fraud` hub,
but does when one is flagged, and in every PageRank sweep. Its owner also still keeps a slot for each neighbour.
