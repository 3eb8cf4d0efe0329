# A score that travels, and learning from flags

**Partly superseded by [learning-from-nothing](learning-from-nothing.md).**

[The first learned score](suspicion.md) was good once it had been trained on a network's outcomes. As shipped it was little better than `fraud`, and training it from flags made it worse. A study
traced the first to too few kinds of honest people in its training, and the second to calling every unflagged ring honest.

Figures are mean recall at precision 0.9 among unflagged subscribers, in rings with a flag / in rings without, from one training each. Differences under .02 are noise.

## The judges

None is in the repository. Their source was not read, but the studies that describe them were. *Settings* (nine networks of 200,000) and *worlds* (60 of 60,000, and 12 of 250,000) guided the design, as did three seeds of the real BUPT calls. Looking at the
false alarms of some worlds led to three changes in our generator: people who place most of their calls, rings that flood a few honest numbers or pester their victims, and a background with heavy calls and no triangles.
*Crowds* (30 dense networks) and *plantings* (30, in BUPT, Enron and Bitcoin OTC) were used once, at the end. They have foreign backgrounds, but the worlds' rings. The first table is on new seeds throughout.

| | `fraud` | As shipped | From flags | From another seed's outcomes |
|---|---|---|---|---|
| Settings | .68 / 0 | .88 / .32 | .86 / .63 | .90 / .86 |
| Worlds | .24 / 0 | .57 / .32 | .71 / .51 | |
| Crowds | .20 / 0 | .64 / .32 | .71 / .45 | |
| Plantings | .08 / 0 | .21 / .06 | .43 / .24 | |

The aims were .75 / .15, .85 / .65 and .93 / .75. **They are not met in general.** The seeds that guided the design did better: the settings gave .93 / .80 from flags and, with the model before the last, .95 / .84 from outcomes.
The large worlds gave .81 / .65 from flags. On the same final seeds the study measured the old model at .78 / .64, .47 / .37, .30 / .21 and .06 / .05.

The price of breadth is caution. The old model found .71 of the usual workload's rings with their flags taken away, and this one finds none, since it has seen honest clans that are wired the same.

On real labels, with a tenth of the fraud flagged, this is average precision over three new seeds:

| Data | Chance | `fraud` | As shipped | From flags |
|---|---|---|---|---|
| BUPT calls | .04 | .05 | .04 | .43 |
| BUPT, direction reversed | .04 | .05 | .18 | .44 |
| Bitcoin OTC | .54 | .65 | .58 | .60 |

The 4,058 subscribers of BUPT that have no label are left out of these figures. A second reader measured .42 to .45 that way, and .31 to .33 with them counted as honest.
On BUPT it only ranks: under 1% of the fraud reaches 500, and no threshold reaches a precision of 0.9.

## The built-in model

The streaming world cannot hold groups among ordinary people, since each edge must be a function of one person. So societies are a second generator, in memory, with no stream. We expected richer messages between contacts to matter as
much as the data. They did not. These are from a scratch copy of the score, on the worlds:

| Change | Worlds |
|---|---|
| The old model | .44 / .31 |
| Trained on societies too | .57 / .23 |
| With a 16-bit sketch of the distinct flags nearby | .58 / .22 |
| With a risk that spreads from flags, as `fraud`'s does | .57 / .24 |
| With contacts' clustering and degree | .59 / .25 |
| With 24 more sums over what contacts show already (16 were kept) | .60 / .23 |
| With all of those, and shared victims | .61 / .25 |

Only the sums were kept, since the rest need larger values, and an explanation could not work them out again from what is published. An offset for each network in the loss, and starting each round from the level before, changed nothing.
Showing levels only from 3, not 2, cost nothing and nearly halved the subscribers with a level. A second view of each network without its true flags adds about .03 without a flag.

| Trees in each round | Worlds | Settings | µs an update | Workers' MiB |
|---|---|---|---|---|
| `fraud` | | | 14.2, 15.5 | 381, 379 |
| 32, 32, 32 | .54 / .23 | .90 / .26 | 15.7 | 333 |
| **64, 96, 64, 64, 48** | .58 / .25 | .92 / .36 | 21.8 | 356 |
| 96, 128, 96, 96, 64, 64 | .60 / .27 | .92 / .38 | 21.7 | 371 |
| The shipped one, trained from flags | | | 12.2 | 344 |

That is workers' CPU in the release profile, for 600,000 subscribers of the usual workload on three workers, in batches of 4,000, once each on a very busy machine. The smallest and largest were trained before the last background was added.
A trained model is cheaper because fewer honest subscribers show a level. On a `--varied` network of 300,000, `fraud` took 26.6 and 28.0 µs with 319 and 345 MiB, the shipped model 33.8 µs with 360, and a trained one 27.7 µs with 382.

## Learning from flags

| On the large worlds, and 12 societies of 200,000 | Worlds | Societies | BUPT |
|---|---|---|---|
| Untrained | .58 / .20 | .62 / .20 | .04 |
| One pass, with flags as the marked part of the fraud | .77 / .30 | .69 / .25 | .30 |
| And a second, on the cases around flags | .80 / .69 | .57 / .45 | .40 |
| And a third, taking its own alerts for outcomes | .77 / .66 | .54 / .47 | .09 |
| Two passes, with only cases of two flags or more | .81 / .66 | .70 / .40 | .40 |
| The same, with the flagged share of fraud estimated | .81 / .67 | .74 / .55 | .40 |
| The same, with more trees in the last round | .82 / .65 | .74 / .53 | .44 |

With the flagged share fixed at a fifth, one network's alerts fell from 517 to 53, although their order was good. Where most rings have a single flag, the second pass still has little to learn from, and can halve the alerts.
A sample of 10,000 from each large world gave .74 / .57, against .81 / .60 from all 250,000.

The trial first chose a pass by how well it found hidden flags. That rejected the second pass in six settings of nine, five of them wrongly, because finding the rings without a flag lowers that figure. Among contacts of flags it does not, so that figure decides.
It is still weak. In the setting whose offices are wired like rings and each have a flag, training lowered recall in flagged rings from .82 to .52 on the last seed, and the trial raised no warning. Only the share of alerts with a flag
showed it, falling from .17 to .08, and that also falls when training succeeds. Hence the list for review.

The trial on outcomes once held out honest subscribers one by one, and showed a precision of 1.00 on labels that a coin chose. It now holds out blocks that are joined along the closest contacts, and shows about 0.5.

## A good report on a bad model

A second reader trained on bad flags, in a week of 40,000 subscribers where the built-in model has 44 alerts, 43 of them true. Each time the report said that neither pass did harm.

| Flags | Average precision in the report | Alerts, and true ones | Now |
|---|---|---|---|
| 201 numbers without calls | 1.000 | 10, 10 | Refused |
| Those and the 22 real flags | 0.910 | 28, 27 | Only the 22 are learned from |
| 200 at random | 0.005, as for the built-in model | 24, 11 | No pass is kept |

A flagged number without calls was the only kind of subscriber with no contacts, so one split found them all. That is the usual case, since fraud gets blocked. Random flags passed because the trial
only compared models with each other, and none can do worse than a guess. It now compares them with a guess too.

The report also counts the alerts that training keeps, drops and adds. We hoped for a limit that tells harm from gain, and there is none. With clubs that have three mistaken flags each, 900 alerts gained 280, and 160 of
those were false. With two flags each, 460 false alerts went and 120 true ones came. So a large change only warns, and the list for review names dropped alerts too. Clearing that list alone took the false alerts on offices with one flag from 38 to 5 in two
rounds, and from 91 to 0 on another seed. It did not cure the clubs with three flags, where 740 of 900 members stayed alerts until the flags were cleared too.

## Dense rings

A clique of 1,025 stopped every result for ten seconds whenever it crossed the limit for triangles, which was 1,024 contacts. No faster intersection could mend that, since one crossing changes a million counts. The options:

| Option | Worlds | Verdict |
|---|---|---|
| A limit of 1,024 | .59 / .24 | Stalls |
| **A limit of 64** | .60 / .23 | It is where `fraud` has a threshold too |
| A limit of 128 | No better | A crossing costs four times as much |
| A busy subscriber's warm contacts count, up to 64 | No better | The engine would need to know weights |
| 64, and no large subscriber sees another's standing | .59 / .24 | Cold-calling crews lose their flags: .02 on two other sets |

That left a second cost: one flag in the clique had every member read its thousand contacts again in each round, at up to nine times `fraud`'s CPU. So only *crowded* subscribers are blind to their large contacts, and a margin rests on that.

This is the CPU of `suspicion` over that of `fraud`, in the release profile, on about 400,000 edges of like groups, with nine calls to a contact unless it says one:

| Groups | Load | All gain a contact and lose it | One in each does | An edge in each comes and goes | A flag in each does |
|---|---|---|---|---|---|
| Cliques of 12, one call | 1.2 | 2.3 | 1.2 | 6.8 | 1.8 |
| Cliques of 24, one call | 1.2 | 5.2 | 0.9 | **10.9** | 1.9 |
| Cliques of 65, one call | 3.2 | 7.0 | **10.6** | 2.9 | 0.8 |
| Cliques of 65 | 1.8 | 9.9 | **14 to 17** | 3.8 | 1.7 |
| Groups of 120, half dense | 2.0 | 4.7 | 4.6 | 9.2 | 1.4 |
| Two sides of 125 | 1.1 | 1.6 | 1.1 | 8.5 | 1.6 |
| Cliques of 130, 257, 1,025 and 2,000, at worst | 1.0 | 1.4 | 1.6 | 2.0 | 1.2 |

The aim was ten. The worst is a member of a clique that crosses 64, which changes 4,000 counts in about 1.2 ms. Changing all of a vertex's counts in one pass over its list would save perhaps a quarter of that.
Every worker also lists all the vertices above the limit, which is now a few in a hundred of a real network's. [A later entry](score-cost.md) mends both.
