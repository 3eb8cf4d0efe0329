# A drift in the soak's freshness

[The soak](runs/checker.md#the-soak) of `e70023d` failed: the worst freshness in a second rose from 58 to 73 ms, or 26%, where 25 is allowed.

## The first guess

Freshness wandered, reads wandered with it, and builds had run on the same machine, so I blamed the machine. But I had not held the
seconds against the one thing in a soak that grows by design. `verify` runs every six minutes and replays the whole log, which took 52 s
the first time and 421 s the last. It runs at the lowest priority, and I had assumed that this made it harmless.

| From minute | Time spent verifying | ms meanwhile | ms otherwise |
|---|--:|--:|--:|
| 15 | 33% | 62 | 56 |
| 30 | 78% | 73 | 52 |
| 45 | 97% | 73 | 51, in only 24 seconds |

So the cluster had not aged, as far as there were quiet seconds to tell.

## What `verify` cost

The soak's log has 800 records a second. The gateway sent each as two pieces, and `verify` handed each to another thread.
Replaying 286,000 records took **45 s and 1.9 million context switches**, and over half its CPU went on waking threads.

To see what each part costs others, it took turns with quiet, eight seconds each and four or five times, on the eight cores of a cluster
with 800,000 subscribers and 25,000 updates a second. The figures are the median of each second's worst freshness, in ms.

| At the lowest priority | Before | After |
|---|--:|--:|
| Nothing | 40 | 38 |
| A loop that only computes | 42 | |
| `verify`'s replay | 46, for 45 s | **57, for 7.5 s** |
| Downloading the log as fast as it comes | 52, at 87 MB a second | 47, at 470 |
| Exporting the edges, again and again | 60 | 57 |
| The same, encoded at background priority | | **48** |

The durations and rates are of an idle cluster. A low priority tames a loop, but not one that keeps waking other threads, nor the gateway's share of the work.

## The options

| | |
|---|---|
| Verify less often, or judge only the seconds between | Changes the test and helps no user |
| Have `verify` keep its graph, and replay only what is new | Ends the growth. But it would trust its own file, and no longer read the old log. Not built |
| Hold exports to a rate | The right rate depends on the machine, and `verify` would run for longer still. Not built |
| **Send and replay the log in large pieces** (`a7b767a`) | The same checks with 14,000 context switches. The hour's log takes 37 s, and took 390 |
| **Encode exports in the background** (`6271ca2`) | Halves their cost to freshness. They will be slower on a machine that is full |

A piece is whatever is at hand, up to 256 KiB, so no record waits for a later one, and a broken download carries on as before.

## What that showed, and did not

The soak was run once more, with nothing changed but the binary and no other work beside it, and passed. Since a quiet machine might have
done that by itself, the old and new binaries then ran on two other machines, with a new seed:

| | Seed | Freshness by the soak's rule | Verifying, first and last third | ms meanwhile | ms otherwise |
|---|---|--:|--:|--:|--:|
| New, on the same machine | 8801 | -2.6% | 5%, 9% | 71, 74 | 58, 57 |
| New, on a slower one | 8802 | +9.4% | 7%, 17% | 134, 131 | 108, 119 |
| Old, on another like it | 8802 | +11.1% | 35%, 94% | 160, 170 | 144, 120 |

**The old binary passed too.** So my second guess, that `verify` was the whole cause, was also wrong. It accounts for 7 to 11 points of
the 26. The rest is that freshness *during* `verify` worsened by a fifth in the failed run, and by 7% or less in these three. The builds
beside it are the likely reason, but nothing recorded them. A log that had left the page cache was another suspect; these runs read
next to nothing from their disks. On the slower machines the host took 0.2 to 0.55 of a core, and the seconds between verifications
followed it, up in one run and down in the other.

What remains is that `verify` takes time in proportion to the log, and costs about a quarter in freshness while it shares the cluster's cores.
A median hides that once it is brief, so the soak now prints both kinds of second.

The changes, with some moving of modules, left a cluster's own speed as it was. In four alternating pairs of

    tidewater bench --log kafka --workers 12 --subscribers 2000000 --seed 6113 --bulk --settle 20 \
        --rate 200000 --reads 20000 --writers 8 --duration 40

freshness p99 was 215, 182, 257 and 301 ms at `2a6b085`, and 266, 367, 209 and 163 at `6271ca2`. With records that large, `verify` gains
little: 20 to 24 s, against 16 to 19.

## With repairs, the soak fails on the cut and the store

An hour of `0b5cf309` (seed 7351, four cores of a machine that was otherwise overloaded) had 60 faults. All nine verifications among them were exact, as was the last. Memory and freshness did not drift.
Freshness was 459 ms at p50, 6.4 s at p99 and 11.8 s at worst. Acknowledgements took 36, 98 and 1,148 ms.

It failed all the same: the median cut rose by 32% from the first third to the last, where 10 is allowed, and the store by 34%, where 25 is.

Neither grows with age. Whenever two minutes passed without a lost worker, the cut came back to between 0.113 and 0.124, late as well as early. But each repaired loss raises it by about 0.06 for 80 s or more, and losses in a row add up to 0.32.
The store's peaks follow the same losses. The last third had more of them than the first. A recovery, for which the judge was written, gave a restarted worker its own vertices back.

The judge and its limits were left as they are. Giving a returning worker its old vertices would be the cure, and was not tried.
