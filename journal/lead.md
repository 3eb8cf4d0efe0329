# Who declares a superstep

## The problem

The first design had the coordinator declare each superstep and tell the workers to start, and a separate sequencer
read the log up to that cutoff. That puts the coordinator on the path of every superstep: it must ask Kafka where the
log ends, reach every worker, and hear back. Its death then stops supersteps, and at a thousand workers it is the first
thing to saturate.

Yet the sequencer is already following the log. It knows, sooner and without asking anyone, how far it has read.

## Options

| | On a superstep's path | When the active coordinator dies |
|---|---|---|
| The coordinator declares | A query of the log's end, an order out and a report back | Takeover, and a new epoch or a handover |
| **The sequencer declares** | Nothing: the order rides on the exchange that carries the updates | Nothing happens |
| No declaration: a superstep's number is its cutoff | Nothing | Nothing happens |

Only the second was built, so this is a choice by argument, not by measurement.

The third is tempting, since results are a pure function of the cutoff. It fails on supersteps that only move vertices,
which have the same cutoff and different owners. It also leaves no record of what has been served, and that record is how
a restarted gateway finds its floor and how a truncated log is noticed.

## The choice

Worker 0, the *lead*, sequences and declares. It appends the declaration while the workers compute, and holds back only
the closing barrier until it has read it back. Coordinators decide membership and nothing else. The simulator's drill
`losing_the_active_coordinator_costs_no_epoch` keeps it so.

The price is that worker 0 has more to do than the others: it decodes and checks every update once. It gets no lighter
share of the graph for that. Its death is like any other worker's.

## Routing

An update needs the owners of both its ends. Asking the two homes and waiting for their answers takes a router that holds
the update meanwhile. Instead the update itself visits the callee's home and then the caller's, and is stamped at each.
That is the same three exchanges, with no state between them, and all updates of an edge take one path and stay in order.

What it gives up: only a new *caller* can join its counterparty, because the callee's place is fixed first. A new callee
starts at its home, and placement moves it later.
