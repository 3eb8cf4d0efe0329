# Budgets

## The problem

Every limit of a gateway was a total for all its clients, and every audit had used polite ones. A reader's token was enough to:

- keep answers of 20 MB unread, outside every limit, until the gateway had grown by a gigabyte;
- take every export's slot, and all the room for lookups, with requests that only waited;
- queue minutes of scans on the four threads of a worker that alerts and checkpoints also use, and then leave;
- leave a pin behind with each request that it gave up, until the workers held their 32 and refused everyone's;
- hold pins until the workers' memory was full and inserts were refused.

With no token at all, 4,096 silent connections shut out everyone who came from the same address.

## What was chosen

**One table of resources.** Whatever a request holds is a lease on its token's share and on the gateway's total. It replaced seven kinds of counter,
each with its own refusal. An unread answer owns its lease, which ends when the last byte has been handed to the socket.

**Time is paced.** A share of what is held does not bound what is used: four inquiries at a time, without pause, are four busy threads.
So a token also earns a second of cost each second, and waits when it is ahead. Refusing instead would not do: in the first runs, a reader that ignored
refusals collected 146,000 of them in about nine seconds, and a refusal costs a gateway nearly what a point read does. Refusals now count sixty times.
A request is charged when it leaves the queue. Charging on arrival would let anyone without a token run up a debt for the health probes that share its address.

**Calls between nodes can be cancelled.** Sending a deadline with each question would have been less code, but a reader who hangs up after a millisecond
would still have had ten seconds of queue. With cancellation, a worker's queue holds only what someone waits for, and so is bounded by the gateways'
budgets. Readers' scans take one of a worker's four background threads, in order of arrival, and searches for alerts another. A question about
contacts is answered a page at a time, and once for each subscriber.

A request for a pin is the exception: it is seen through, and the pin released. Cancelling it would race with the answer, and the pin would wait 30 s to lapse.

**Pins give way to memory.** Dropping every pin while memory is full would be simplest, but a full cluster is one that an operator wants to export and verify. So a pin goes
only if the graph has changed and memory has grown under it, or if it has been held for 30 s of refused inserts.

**Strangers evict strangers.** A connection cannot show its token before it has a place, so reserving places for tokens does not help a new one.
A newcomer always gets in, and the oldest connection without a token, from the address that has most, is closed.

**Without tokens, nothing is shared out.** Budgets by address would treat a load balancer, or a benchmark on loopback, as one client, and whoever can reach such a gateway
may retire its workers anyway.

None of the rejected options was built.

## A wrong guess

The first version refused a body as soon as it passed its token's share. A client that sends the whole body before it reads then saw a broken connection and
never the 429. The rest of the body is now read and thrown away.

## What a greedy reader still costs

`tidewater bench --greedy` is the worst reader that we could write: nine abuses, alone or together. All figures here are from 300,000 subscribers on
4 workers, with the development build, on a 32-core machine that was **badly overloaded** by other work.

A pin's cost was measured in processor time, which other work disturbs least. Batches were sent one at a time, with or without a new pin held across each.
These are the milliseconds of a worker's computing thread for each batch, in two alternating runs of 50:

| Calls in a batch | No pin | A new pin each time |
|---|---|---|
| 100 | 1.45, 1.45 | 2.45, 2.55 |
| 2,000 | 5.75, 5.55 | 7.7, 8.1 |

Making a pin copies a table of all the worker's pages, so its fixed part should grow with the partition. On a large graph with a light stream, it may well
be more than the superstep itself. That was not measured.

**It has not been shown that freshness p99 at most doubles, and on a machine with no core to spare it does worse than that.** These are alternating runs
of 6 s over HTTPS, at 20,000 updates and 1,000 reads a second, with the reader on the same machine. With no reader at all, p99 ranged from 16 to 164 ms as other work came and went.

| Abuse | p99 in the run before, ms | With it | Idle cores with it |
|---|---|---|---|
| `all` | 74, 35, 45, 30, 91 | 72, 393, 234, 357, 352 | 7, 10, 3, 1, 0 |
| `reads` | 65, 105, 100 | 167, 339, 188 | 4, 0, 0 |
| `exports` | 164 | 44 | 8 |
| `abandoned` | 36 | 27 | 9 |
| `strangers` | 19 | 17 | 10 |
| `pins` * | 16 | 22 | 10 |
| `inquiries` * | 52 | 49 | 10 |
| `feeds` * | 49 | 42 | 8 |

\* With the first settings: 20,000 requests a second, and refusals that counted twenty times. Those let `reads` keep more than four cores of the two gateways busy, so they were lowered.

In every run, no write was refused and no other client's read was missed. Point reads hurt most, because they are served at full priority on both gateways and workers.
Where cores are short, lower `token_request_rate`. The 393 ms came with a median of 12 ms, so it was a brief stall. Suspecting the reader's opening burst
of connections, we lengthened the gateway's queue of unaccepted ones to 4,096 for the last three runs of `all` and the last two of `reads`. The machine was by then too busy to say whether that helped.
TLS handshakes come before the token, and were charged to nobody until [addresses took turns at them](bugs/handshakes-have-no-budget.md).

## On a quiet machine

`tidewater bench --workers 8 --subscribers 1000000 --bulk --rate 100000 --reads 5000 --duration 15 --settle 10 --verify sampled --greedy ABUSE` at `fedf9ed`,
on 32 cores with nothing else running. Each run followed one with the same seed and no abuse. All were verified, and none refused a write or another's read.

| Abuse | Freshness p50 / p99 without, ms | With |
|---|---|---|
| `all` | 31 / 132 | 52 / 146 |
| `all` | 29 / 123 | 60 / 150 |
| `all` | 36 / 88 | 61 / **435** |
| `reads` | 30 / 102 | 38 / 82 |
| `pins` | 31 / 91 | 24 / 129 |
| `exports` | 45 / 319 | 69 / 173 |
| `inquiries` | 39 / 316 | 55 / 120 |
| `abandoned` | 17 / 94 | 39 / 108 |
| `unread` | 33 / 114 | 23 / 115 |
| Callers without a token | 20 / 104 | 24 / 144 |

The p99 less than doubled in nine pairs of ten. In the tenth, acknowledgements stalled too, with a p99 of 196 ms. They did the same in two of the runs
without any abuse (197 and 154 ms), so the likely cause is the local log's disk, but that was not shown. The median about doubles under `all`.

## What the gateways pay for each request

At 200,000 updates and 20,000 reads a second, the gateways' CPU rose from 2.5 to 3.2 cores while these checks were added. In a profile of a development
build at about that load, on a very busy machine, the checks' own code was small: budgets and connections 3.3% of the samples, parameters 1.4%, the audit
log 0.3%, and sources and the clock 0.1% each. Axum's layers took 16%. Each check is a layer, and each layer clones all those within it for every request, with
their states. Making the state one pointer instead of seven took 96,000 reads from 8.1 to 7.6 CPU seconds, in one pair of runs side by side.
Merging the layers would save more, and has not been tried.

## Evidence

Inquiries are budgeted by count, which assumed that each is small. Evidence holds every edge among a thousand members, and each member's contacts. Sixteen requests at once for a clique of 700 took
a gateway to 1,276 MiB. Fetching the contacts in chunks did not help. A token now gathers one at a time, and a gateway two, and the same sixteen peak at 307 MiB with all answered.
