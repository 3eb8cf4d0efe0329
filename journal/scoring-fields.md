# Scoring by fields and shared handsets

## The problem

The score saw only who called whom, so SIM boxes, calls to costly ranges and SIMs that pass handsets around were invisible to it. [Activities](call-fields.md) had the figures. They had to reach the trees exactly,
at no cost to a cluster without fields, and within 10 µs an update and 25 bytes an edge.

## Features

| Question | Chosen | Why not the other |
|---|---|---|
| The last hour's calls | Left out. A burst is the busiest hour of the window | A score would fall an hour after an attack, and a file's last hour would be all that training saw |
| Night | Shares of a caller's own busiest and quietest eight hours, and of six blocks of UTC | Only the first carry over between time zones, and only the second can learn one network's nights |
| How new a number is | The span of its days in use | Its age needs stream time, so everyone would be scored again as that passes |
| Costly ranges | Prefixes in the model, held against each day's longest call abroad | A bit for each contact would widen the values of clusters without fields |
| Subscribers without fields | A tree may be only for those with, or only for those without | A split on `has_fields` spends one of five levels, and everyone pays for the tree |

## Shared handsets

Each handset's home lists its users, with each one's owner, flag and whether it is a suspect. Owners report uses that change, and homes answer with the rounded counts that change. Only the first column was built.

| Chosen | Other | Why |
|---|---|---|
| The home keeps each user's owner, which migration updates | Answers pass the user's home | One exchange fewer |
| An exchange for the answers, only when a use was reported | Answers ride on the next round's exchange | Round 1 would not see handsets, and it decides who is scored at all |
| Suspects count in the last round only | In every round | At most two more exchanges, not five. That level is the published one, so an analyst can count the suspects. The price is that suspicion passes along a handset once, and not on to contacts |
| Junk from 1,025 users, and then shared with nobody | From 65 | A SIM box's modem has hundreds. Counts of four binary digits keep such a handset cheap: its 301st user costs one message |
| A pin shares the homes' lists | Reasons scan everyone's links | Evidence explains every member of a ring |

A junk handset's users still take 20 bytes each at its home, which must know who is left if it falls below the limit. They cause no answers.

## Cost

These are CPU times of the second stage of `tidewater-replay --subscribers 300000 --workers 4 --rate 35 3000:45 3000:45`, in the dev profile, on 32 cores under a load of 200 to 400. Runs of one case differ by a third.
The *idle* model is the graph-only one with 64 more trees in each round, which read fields and give no points. The *trained* one was a candidate with 256 trees for fields, and not the one that ships.

| Calls | Model | An update, µs | Bytes an edge |
|---|---|---|---|
| Without fields | Graph-only | 10.5, 10.9, 10.0 | 50.0 |
| | Idle | 10.1, 9.3, 10.0 | 50.2 |
| The workload's, `--fields dropped` | Trained | 16.7, 15.0, 13.4 | 54.3 |
| The workload's, `--fields sent` | Idle | 24.6, 23.7, 23.1 | 67.3 |
| | Trained | 22.3, 28.4, 20.3 | 66.2 |

So on the workload's calls, fields and the trained model add 5.7, 13.4 and 6.9 µs, and 12 bytes.

**A heavier workload misses both budgets.** Up to commit `61b3c2ee`, the replay gave every caller eight cells, and calls at all hours of all days. With the idle model, fields added 21 µs and 25.8 bytes there.
That commit brought it to 11.1, 13.5 and 16.1 µs, and 25.2 to 28.0 bytes, the runs with huge pages included. A trained candidate added 22.5 µs and 30.5 bytes, in one run. Its changes were measured only together:

| Change | Share of the profile before, and after |
|---|---|
| A Bloom filter before the search for a vertex's shared handsets | 14% and 4% |
| Buckets and links are read without their times, which take a division each | 1.2% and none |
| Activities are fetched ahead of their turn | Not told apart |
| Texts and unanswered calls share a byte | It saved 0.3 bytes an edge, where we expected 1 |

Decoding buckets is what is left, at 12%: a subscriber's features are worked out again whenever a contact changes. Keeping them would take 48 bytes a subscriber, or 6 an edge.
The two further exchanges have not been timed on a real cluster.
