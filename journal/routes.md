# How letters get from every worker to every other

**Partly superseded by [relays](relays.md).**

## The problem

With 300M subscribers on 608 workers and 42 machines, a superstep took 0.6 s and the workers were busy for 5% of it. The rest
was its twelve exchanges. On a grid, one exchange is 48 frames from each worker, nearly all of them tiny, and about 500 of each
machine's cross the network. By that count, a machine was sending and receiving some 20,000 frames a second to say almost nothing.

## The options

- **Direct.** A frame for each pair of workers.
- **Grid.** Along a row, and then along a column.
- **Grid with a machine for each row.** The prototype suggested it. Counting showed that it gains nothing: the first leg becomes
  local, but the columns grow to 42, so each machine still sends about 600 frames over the network. Not built.
- **Porters.** Workers hand their letters to a few porters on their own machine, porters send one frame for each pair of
  *machines*, and hand out what they get. It has a leg more, but 41 frames leave a machine, and each byte crosses once.
- **Fewer exchanges.** Seven of the twelve are the program's rounds. Of the other five, two could ride on the next superstep's
  first ones, which saves a sixth of the floor at best and makes two supersteps overlap in the code that the promises rest on.
  Not built, once porters had saved over two thirds.

### On separate machines

256 workers on 16 machines of 8 cores, 4M subscribers by hash, 85,000 updates a second for 12 s, Kafka. One run a line, in this
order, not verified. The machines share hosts, and the grid's two runs show how much they vary.

| Route | Superstep, ms | Freshness p50 / p99, ms |
|---|---|---|
| Grid | 140 | 256 / 391 |
| Porters, 4 a machine | 42 | 92 / 161 |
| Porters, 1 a machine | 52 | 104 / 161 |
| Porters, 2 a machine | 59 | 114 / 182 |
| Grid | 230 | 381 / 792 |

The number of porters is lost in that noise. A crew has the square root of its size, so that a full run's bytes do not all pass
through one thread.

### On one machine

`benchmarks/machine/floor.sh` on 32 quiet cores, at `d616df8`: three alternating runs, all verified. Here a crew is just a run of
ranks. Milliseconds a superstep:

| Workers | 16 | 24 | 64 | 256 | 600 |
|---|---|---|---|---|---|
| Grid | 6.4 to 6.9 | 7.4 to 7.7 | 21 to 26 | 148 to 174 | 500 |
| Porters | 7.7 to 8.4 | 8.8 to 9.4 | 12 | 58 to 68 | 135 to 154 |

With 24 workers, 1M subscribers and 150,000 updates a second, the grid's median freshness was 33 to 35 ms on 13 cores, and the
porters' 39 to 48 ms on 9. Their p99s overlapped.

## The choice

Direct up to 16 workers, though from 8 [small exchanges now go through the leader](update-cost.md#small-exchanges-go-through-the-leader). Above that porters, except that the grid serves up to 32 workers which do not share machines in crews.
All three are lists of *legs* behind one loop (`exchange/route.rs`), and one property test shows for each that there is exactly
one path between any two workers. `--route` picks any of them.

I had expected the third leg to make porters a route for very large clusters only, and to be useless on one machine. A frame
costs about the same whatever is in it, so what counts is how many there are: at 600 workers, about 5,400 against 29,000.

`bytes_sent` counts every leg, so porters raise it by half or more while they lower what crosses the network.

At the full size, 600 workers on 40 machines then took 166 ms a superstep, where 608 had taken 600 ms on the grid with three quarters
of the graph. Computing had also become cheaper by then.

## Large exchanges

By my estimate, a full run under hash sends over 100 MB from each worker in each round. Sent at once, that flooded the links until connections timed out, and
every leg held its own copy, plus one for sending again. Now an outbox goes in instalments of 8 MiB, each a whole exchange, with a
sum that says whether anybody has more. A small outbox is one instalment, so ordinary supersteps pay nothing.
