# Choosing the fraud score

[docs/scoring.md](../docs/reference/scoring.md) has the definition. It was chosen before the engine was written, with a throwaway prototype that
is not in this repository. All figures here are that prototype's, on synthetic graphs of 1M subscribers with 200 planted rings. No real
calls were to be had.

## The problem

The score must find the unflagged members of rings, be cheap to keep exact under change, and be explained to an analyst in a sentence.
Plain label propagation fails at once: on one kind of graph its largest community had 2,677 members with one seed and 414,710 with another.

## The options

Average precision in finding unflagged members, where 1 is perfect. Constants were tuned on one seed, and this is another. The kinds of
graph marked * were never used for tuning.

| | Rings use their phones for nothing else | They keep ordinary ties | Faint rings | Cold calls to 30 to 400 victims each | Light rings, heavy family calls * | Repeated calls to up to 1,200 victims * |
|---|---|---|---|---|---|---|
| **Risk, plus a share of the ring's score** | 0.97 | 0.90 | 0.81 | 0.90 | 0.73 | **0.07** |
| Risk alone | 0.93 | 0.88 | 0.73 | 0.84 | 0.76 | 0.05 |
| The number of flagged contacts | 0.76 | 0.74 | 0.53 | 0.57 | 0.63 | 0.29 |
| Personalised PageRank, on raw calls | 0.86 | 0.50 | 0.40 | 0.29 | 0.15 | 0.48 |
| Leiden with small communities, and their flags | 0.96 | 0.55 | 0.89 | 0.93 | 0.09 | 0.15 |

The chosen score is the steadiest, and needs only a few local rounds; Leiden looks at the whole graph, so it cannot be kept exact by local work. It loses
to Leiden on faint rings and cold callers, and **fails on mass callers**, where every other family of methods does better. They need a signal of their
own, which was not built. That is one of the [blind spots](../docs/reference/scoring.md#blind-spots).

## What failed

These are from the tuning seed.

| Tried | What happened | Instead |
|---|---|---|
| One threshold for hubs, at 256 contacts | Average precision of 0.01 on cold-calling rings | *Busy* subscribers keep only repeated contacts: 0.93 |
| No vote for one's own label | 82% of labels flipped back and forth | One vote |
| Round 4 like the others | Two-sided rings split in two: 0.40 of the top 200 rings were right | Labels move one way in round 4: 0.77 |
| Risk divided by degree | Quiet contacts of mistaken flags came first: 0.17 where rings keep ordinary ties | Divided by `max(total, 32)` |
| Risk not divided at all | Better there, at 0.94, but 0.45 among honest offices that look like rings | The same |
| A ring's score as its share of flagged members | Tiny groups with one flag came first: 0.12 of the top 200 | `evidence` |

More rounds help little, and each is an exchange in every superstep. With 3 to 7 rounds of labels, the mean over six kinds of graph was
0.842, 0.870, **0.886**, 0.896 and 0.901.

**Wrong guess: hubs would ruin the communities.** Letting them vote gave 0.881 against 0.886. They are left out for what they [cost](hubs.md).
