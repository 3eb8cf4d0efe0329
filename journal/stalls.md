# The first seconds of a stream

## The problem

At the full size, a stream that began as soon as placement was at rest first stalled for 9.3 s, and one that began late in building had a
p99 of 8.4 s. Smaller benchmarks had hidden this, since they waited for some quiet seconds first. I had built several things on the idea that
after five seconds without updates, nobody would notice a stall. But a lull says nothing about when it will end, and it is most likely to
end just when a user sees that the cluster is ready.

The full-sized run left no times for its phases, so I read the code for what follows "ready", and timed that on 6 workers of 670,000 vertices:

| What the user saw | What came next | It took |
|---|---|---|
| An import's results | Renumbering, on the spot | 2.2 s |
| The same | Placement's *largest* rounds, because the seconds of computing had counted as a lull | 1.2, 2.9 and 3.3 s |
| `placing: false` | Renumbering on the spot, in that very superstep, beside the writing of a base | About as long as the first |

At the full size two workers shared each core, so I took these for the whole of the nine seconds. [They were not.](#the-full-size-again)

## The options

- **Renumber on the spot, but before saying "ready".** Right for an import, whose results are late anyway, and the total is the same.
  In a lull it would still catch a stream that begins at any other moment.
- **Renumber in the background in a lull too.** It needs a second copy of the partition for some seconds, as it does under a stream. The stall
  fell from 2.2 s to between 0.24 and 0.56. `placing` stays true until it is over.
- **Small rounds always.** With at most a fifth of the size, nearly all rounds took under half a second. But building took 159 s and not 115, and
  ended at a cut of 13.1% and not 12.4% (4M subscribers, seed 901, side by side on a busy machine). A round lasts as long as its busiest worker.
- **Rounds that an update can interrupt.** Not built. Workers learn of anything only at an exchange, so this comes to small rounds again.
- **Large rounds, earned more slowly.** A lull counts from the *end* of the last superstep with updates, and it takes half a minute of it to earn the
  largest round.

## The choice

The first for imports, the second for lulls, and the last. A stream that begins two seconds after an import's results, with 2.7M subscribers on
4 workers, at 20,000 updates a second for 30 s, alternately on a shared machine, each run verified:

| Freshness p50 / p99 / max, ms | Seed 903 | 904 | 905 |
|---|---|---|---|
| Before, `67ab8bb` | 35 / 1,098 / 1,415 | 38 / 892 / 1,202 | 41 / 1,235 / 1,545 |
| After | 65 / **220** / 291 | 34 / **81** / 140 | 36 / **74** / 149 |

An import's results come one to three seconds later. What remains is the first update after a *long* lull in the middle of building, which can still
wait for one large round.

## Rounds that fed on themselves

At 110M subscribers, each second's worst freshness crept from 0.5 s to 2 while building under a stream. A round's size followed the superstep before it, and a
larger round lets more updates pile up for the next. Now rounds stay at their smallest until supersteps take over half a second (`667ef43`). The two were not
compared at one size: the p99 was 2.0 s at 110M before, and 1.6 s at 400M after, where it still rose in the second half of the run.

## The full size again

With all of that, a stream that began just after building still stalled, for 8 s. This time the phases were logged. Renumbering took 0.34 s. But supersteps with *no
updates at all* then took 0.7 to 1.4 s where they had taken 20 ms, and the first with updates took 4.5. All 600 workers were writing their bases, by my estimate 20 GB in each of two copies,
without rests, because it was a lull. It was the same mistake in a third place. Worse, they learned that the lull was over only near the end of the superstep that
they were holding up.

Telling them sooner would have left the first slow superstep. A compressed base has only about fifteen parts, so resting after each costs about a minute, and bases now
always rest (`f95e556`). Nothing is left that treats a lull as free but the size of placement's rounds. All workers were then restarted, so that a base was due, and a
stream begun some seconds after the first result had a p99 of 760 ms and a worst of 955. That is one run, and not quite the same case: the first had a longer lull behind it.
