# A learned score

`fraud` spreads risk from flags, so it finds nothing in a ring without one. An earlier study showed that a few rounds of counted
features and boosted trees do far better, at an estimated six times the CPU. The aim here was that quality at twice the CPU.
This is how its first version came about. [A later entry](training.md) has the present model and its figures.

## What makes it cheap

- **Oblivious trees.** A tree asks everyone the same five questions, so it is five comparisons and one load, with no branch.
- **Most subscribers leave after round 1.** A score under 128 shows as level 0, so the values of most honest subscribers never change.
  From round 2, one at level 0 is not scored unless a repeated contact is at level 4. That is a rule of the definition and not an
  approximation of it, so a margin can rest on it exactly. A single call does not count, or every victim would be scored.
- **Only suspects have communities.** Everyone else keeps their own id, so no labels churn among the honest.

The trainer is ours, in about a hundred lines. The boosting crates that we looked at (`forust-ml`, `perpetual`, `gbdt`) are made for
ordinary trees over floating-point features, and CatBoost, which grows oblivious ones, is a large C++ build. None was tried.

## How it was judged

The built-in model is trained on 800 networks of 10,000 subscribers from `testing/workload`. It was judged on two generators from the
earlier studies, which are not in the repository:

- **Settings:** the nine of [the first score's study](scoring.md), with the flags taken from 35% of rings.
- **Worlds:** 20 networks of 60,000, each with its own habits, over five kinds of background and twelve shapes of ring.

The model never saw either. But their descriptions informed our generator's styles, and one set of their seeds guided the
changes below, so they are not wholly foreign. Figures are mean recall at precision 0.9 among unflagged subscribers, in rings with a flag / in rings without.

| Step | Settings | Worlds |
|---|---|---|
| 200 networks that vary in calls, reciprocity and number of contacts | .71 / .66 | .37 / .22 |
| 600, which vary in the sizes of circles too | .80 / .62 | .36 / .22 |
| Scores above 800 rise at a quarter of the rate | .79 / .72 | .36 / .24 |
| Larger and denser honest circles; a stronger ridge | .81 / .70 | .40 / .27 |
| 800 networks, an eighth of them with the usual habits (shipped) | .78 / .71 | .39 / .25 |

We expected to be limited by the rings that the model had seen. It was the honest: most failures were whole networks at 0, where
close-knit families or offices outnumber the rings at every threshold. In one setting 42 honest subscribers tied with the rings at 1,000, which is why the top of the scale is
compressed. The last step lost a little on these sets, and was kept because the step before it found only 18% of the usual workload's small rings without their flags;
we did not measure whether it mended that.

## Quality against cost

CPU is for scoring a whole network of 200,000 on one thread, on a busy machine.

| Rounds × trees | Settings | Worlds | µs a subscriber |
|---|---|---|---|
| 1 × 32 | .65 / .47 | .28 / .14 | 0.8 |
| 3 × 16 | .74 / .65 | .41 / .28 | 0.9 |
| 2 × 32 | .78 / .58 | .36 / .20 | 0.9 |
| **4 × 32** | .78 / .71 | .39 / .25 | 1.1 |
| 4 × 64 | .79 / .72 | .37 / .26 | 1.3 |
| 6 × 32 | .77 / .71 | .39 / .28 | 1.3 |

Rounds help up to about four, and more trees hardly at all. Later rounds are cheap because few take them: 6% of the settings' subscribers end above 0.
`examples/default_model.rs` makes any of these sizes.

On a cluster, with `tidewater bench --subscribers 500000 --workers 3 --placement hash` in the development profile, once each:

| Workload | Workers' CPU seconds, `fraud` | `suspicion` | Workers' MiB, `fraud` | `suspicion` |
|---|---|---|---|---|
| 40,000 a second for 12 s, seed 72 | 11.0 | 10.1 | 393 | 343 |
| The same, seed 73, `--varied` | 10.3 | 11.4 | 379 | 328 |
| 100,000 a second for 8 s, seed 72 | 8.2 | 15.3 | 544 | 479 |
| The same, seed 73, `--varied` | 9.2 | 13.2 | 500 | 425 |

The machine's load was about 200 on 32 cores. Neither program kept up at the higher rate, and in the first row `suspicion` took a third as many supersteps,
which flatters it. So these suggest that it is within twice the CPU and under the memory, and say nothing of freshness.

## On new seeds

| | Settings, at 400,000 | Worlds |
|---|---|---|
| As shipped | .81 / .57 | .30 / .23 |
| Trained on the outcomes of another seed | .95 / .84 | not measured |

As shipped, it finds nothing at that precision in the setting whose offices are wired exactly like rings, each with a mistaken flag, nor in the flagged rings of six worlds.
The earlier study's fit that had not seen five of the worlds' shapes scored .38 / .19 on those. Features count in absolute terms, so they cannot tell that a
density which is odd in one network is usual in another. Training is the remedy.

`train` adds 16 trees a round to the built-in model. On the earlier seeds, with the second step's model, that gave .96 / .94. Adding 32 gave .85 / .84 and
starting from nothing .85 / .83, each because one setting fell to 0. The likely cause is that later rounds learn from levels that earlier ones
have overfitted. Fitting each round to levels from folds that it did not see is the next thing to try.

## On real labels

Average precision among the unflagged, with a tenth of the fraud flagged and each row counted as one call:

| Data | Chance | `fraud` | As shipped | Trained from flags alone |
|---|---|---|---|---|
| BUPT calls, as published | .04 | .05 | .04 | .04 |
| BUPT, direction reversed | .04 | .05 | .10 | .05 |
| Bitcoin OTC | .54 | .65 | .50 | .47 |

**On real labels it is no better than chance, or barely.** BUPT has no counts of calls, and its fraudsters hardly call each other. Trained on its true outcomes, the model's alerts
among those held out had a precision of 0.54 at a recall of 0.06, and no threshold reached 0.9. Training from flags alone did not help, since
it can only learn from what the built-in model already finds; the earlier study's way of doing that reached .39 on BUPT.
