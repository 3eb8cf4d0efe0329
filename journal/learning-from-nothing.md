# Learning from nothing

## The problem

On records that we do not have, `train` found 30% and 16% of the fraud from a team's flags, at one false alarm in a thousand. LightGBM, on the same features, found 56% and 40%. A study blamed two things: the constraints on trained trees,
and starting from the built-in model, whose surest alerts there were lawful mass callers.

Our generators did not show that, so `benchmarks/frauds` gained `--crowded`: six kinds of lawful mass caller, about as many as the frauds, and a third of the flags mistaken. *Easier* and *harder* below are its ordinary and careful fraud, with 70,000 people and about 110 flags.
Figures are recall of unflagged fraud at one false alarm in a thousand, as the mean of three seeds, unless they say otherwise. Differences under .03 are noise. **The same seeds chose the methods,** from some twenty variants. All times are from a busy machine.

## Result

| Easier / harder | Before | After |
|---|--:|--:|
| From flags | .59 / .34 | .89 / .58 |
| After a week of review, judged on another seed | .93 / .58 | .97 / .86 |
| From another week's outcomes | .99 / .88 | 1.00 / .96 |
| As shipped | .44 / .27 | The same model |
| Average precision on BUPT's real calls, from flags | .44 | .48 |

The review had 40 verdicts a day, all right, since these networks are small. The old `train` was given the verdicts that the new one's queue had gathered. That row was measured once, after the methods were chosen.
The new figures are of the library, and those from outcomes are of the tuned model.

A second reader compared the commands on `simulate --subscribers 30000`, with seeds from 9,001 that chose nothing and 14 to 118 flags. False alarms are one in a thousand of all honest numbers.

| Network | Seeds | As shipped | Before | After | The worst loss |
|---|--:|--:|--:|--:|--:|
| Societies | 7 | .66 | .66 | .71 | .07 |
| With fields | 5 | .94 | .92 | .89 | .11 |
| Usual | 6 | .92 | .89 | .87 | .10 |
| With fields | 5 | .63 | .67 | .73 | None |
| Varied | 6 | .66 | .63 | .63 | .09 |
| With fields | 5 | .40 | .42 | .39 | .11 |

**So on the networks that the built-in model knows, the new training gains nothing overall, and loses about .03 on two kinds.** With so few flags neither training beats the shipped model on average. On one varied network both took it from .97 to .37, and the trial did not notice.

Learning from flags on a million numbers without fields took 99 s of processor time and 1.0 GB, reading included. With fields, 1.16 million numbers and 19 million calls took 230 s of processor time, 117 s on three busy cores, and 1.6 GB.

The aim on BUPT was .50. The teacher reaches .55, but .47 without its contacts' habits, which a cluster does not have. The two columns drew different tenths of its fraud as flags.

## From flags

A *teacher* tells the flagged from all others, by the first round's features, the mean habits of five circles around each subscriber, and the marks in those. Its opinions are copied into three rounds that a cluster can run.

| Step, beside a small built-in model | Easier | Harder | Societies | Worlds | No fields: societies | Usual |
|---|--:|--:|--:|--:|--:|--:|
| That model | .49 | .22 | .82 | .60 | .44 | .88 |
| A teacher that sees no marks | .83 | .53 | .78 | .48 | .53 | .79 |
| Averaged with one that does | .82 | .53 | .79 | .48 | .54 | .86 |
| Smoothed over handsets | .86 | .54 | .82 | .50 | .54 | .86 |
| Three parts of that, and one of the model | .82 | .49 | .87 | .69 | .54 | .93 |
| Half and half | .68 | .43 | .86 | .65 | .52 | .95 |
| The weight that held-out flags liked best | .84 | .49 | .88 | .63 | .57 | .89 |
| That, copied into three rounds | .87 | .50 | .88 | .63 | .56 | .91 |

A hundred flags choose badly among five weights, so the blend of three to one now wins a near tie with the tuned model and with half and half. In a blend, the tuned model's log odds stop at 2, since its order among its surest alerts is what was wrong. We did not measure that by itself.

Without the circles' habits the teacher has .80, .52 and, in worlds, .33. A ridge of 30 or 300, twice the trees, and a depth of 3 changed nothing beyond noise. Copying with random thresholds gained .01 and .02.

Clearances go to further trees of the teacher, beside its old opinions of everyone else. With verdicts on a sixth of the suspects, and half of the calls, the harder set went from .70 to .83. Counting an unreviewed suspect as 0.3, 0.1 and 0.03 gave .80, .83 and .83.

## Constraints

| On trained trees | From flags, easier / harder | BUPT | From outcomes, harder |
|---|--:|--:|--:|
| None | .87 / .56 | .482 | |
| Flags and levels | .88 / .57 | .475 | .96 |
| **Those, and the counts of contacts, calls and seconds** | .88 / .56 | .475 | .95 |

They are free, so they stay. Levels are now bound only before the last round, which is enough for a ring's labels. The two passes keep the old constraints where calls have no fields: with the new ones, both tests of flagged look-alikes failed.

From outcomes, adding to the built-in trees beat starting from nothing by .01. The trial tries both, since a bound tree cannot take back what the built-in ones give for size.

## The built-in model

We tried for three rounds, fewer constraints, and no fall at a ring member's 256th contact. **None of these shipped.** The commit "Keep the built-in model of five rounds" removes the last, and its table of constraints.

| Without fields | 36 societies | 6 usual networks | Those at precision 0.9 | Of 64 rings, falls at the 256th; the worst |
|---|--:|--:|--:|---|
| **Five rounds, as it ships** | .506 | .960 | .945 | 41; 246 |
| Three. No tree takes points for a flag, or for a large caller's lost triangles | .475 | .926 | .888 | |
| With more trees | .468 | .939 | .900 | 7; 269 |
| Triangles do not count for large callers, and only the last round sees who is busy | .477 | .932 | .872 | |
| That, with flags free in the last round | .486 | .949 | .911 | 11; 169 |

We expected the constraint to end the fall. It binds the member's own trees, but its accomplices lose a triangle too, their levels move, and the member reads those. So the falls became rarer and no smaller. The last model also took the lone caller's alert from its 16th victim to its 20th,
let a ring of 24 fall to 438 at 255 contacts, and failed the test of recall in flagged rings, at .875 against .9. On an eighth of the data, five rounds gained .01 over three, and each of two constraints cost .02 to .03.

A second reader then kept the trees, and changed the features in the same 64 rings. None of this shipped either.

| At the 256th contact | Falls | The worst |
|---|--:|--:|
| As it ships | 41 | 246 |
| The member alone keeps its true triangles | 20 | 365 |
| Its accomplices alone keep theirs, and do not see it as busy | 35 | 186 |
| The member takes its suspect and flagged contacts for a clique | 23 | 357 |
| That, and they take it for one of theirs | 20 | 380 |

So the fall has two causes, and to mend one alone can make it deeper. Guessed triangles do not do, since they need levels and the first round has none. Nor would the triangles among warm contacts, since a quarter of those rings are joined by single calls.
What is left is to count a caller's triangles at any size. Both cores' counters would change, and so would hubs' votes, or the fall would only move to the 1,025th contact.

The trainer was rearranged since the built-in model was made. On 24 of its societies and four worlds, the old and the new trainer give the same digest. The whole run was not repeated.

**Under the built-in model a flag can still dissolve a ring.** In the demo's case, flagging any of the top ring's six members did, though all stayed above 600. Fifteen flags in other rings did not.

With fields, three rounds and those constraints had .49 / .22 against .44 / .27, and the same recall on societies. That is no reason to change everyone's scores.

So three rounds are the default only for models from nothing. What they save in processor time was lost in the noise: replaying 200,000 subscribers, computing took 4.8, 3.7 and 3.9 µs an update with the five rounds, and 4.2, 4.1 and 4.2 with three of them. A replay has no barriers to save.

Common neighbours are still counted for every model. Labels pass between contacts that have one, whatever the trees ask, so leaving them out needs a new version of the definition.

## Reasons

The points of a subscriber's own level were left out of the themes, and so ended among the "smaller factors". They came from the same themes a round earlier, so the themes now share the score in proportion.

## Importing

Leaves that ask five questions between them share an oblivious tree, also across LightGBM's trees, and are rounded only once they are added up. In the notebook, 100 trees of six leaves became 99, 51 and 25 in the three rounds. The last round's reported error was 1.4 points, and 11.6 at most. The 29 scores that could be compared differed from LightGBM's by 0.6, and 1.8 at most.
