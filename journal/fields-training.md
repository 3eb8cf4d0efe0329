# Five frauds: making them, and learning them

The score could see [the fields of calls](scoring-fields.md), but no model had learned from any, and no generator made any. The model is judged on records that we do not have,
so the aim was breadth. **Every figure here is on synthetic calls from the generator that the model learned from,** on other seeds. They show what it has learned, and promise nothing about real fraud.

## The generator

One layer, `workload/src/calls`, serves both the endless world and the societies. A *market* gives each number a phone and a way of talking, by hashing it. A *crew* follows a *style*, which is a few
*routines*: whom, how often, in which hours, for how long. Five frauds and nine honest trades are all ranges of those few terms, and the ranges overlap on purpose. Camouflage lowers the volume, and adds each disguise by its own coin.

The world visits each cell once a day, so at full size all of a person's calls would have had the same hour.

| Option | Verdict |
|---|---|
| Hold a day's calls until they are due | A billion calls at full size |
| Date them anywhere in the day | A day out of order, where switches are two hours |
| **Poll every cell hourly, and skip it by one hash unless it calls in that hour** | 0.29M calls a second on one busy core, against 0.95M without fields. That was with three such hours a day, and there are now two |

A stream has a steady rate, so a night would pass many times as fast as a day, and end that many times as many calls. `bench` therefore spreads its towns over 24 time zones. `simulate` has one.
Fields add 1.2 edges a subscriber. Without them a seed gives what it gave before, and a test holds it to digests from the earlier code.

Our first societies had numbers outside the market's country, so no resident had a handset. The model then found 99% and 95%, which should have been the warning. Listing its false alarms showed it.

## The trees for fields

Subscribers with an activity have trees of their own, so a cluster without fields evaluates none of them. They learned from 3,200 societies and 400 worlds: 1 to 28 days, any time zone, a quarter with no flags, and a fifth
lacking some field. They may not ask about hours in UTC. Twelve volumes are constrained upwards, so making more of the same calls never loses points. A share can still move either way.

Figures are recall among the unflagged, at one false alarm for each thousand residents, on 20 or 24 societies of 30,000. They are noisy, since one market can lose nearly everything.

| Societies | With rings that only the graph shows | Trees | Bold | Careful | Such rings |
|--:|--:|---|--:|--:|--:|
| 600 | 50% | Added to the graph's | .91 | .79 | .32 |
| 600 | 50% | Their own | .89 | .78 | .25 |
| 700 | 35% | Their own | .96 | .84 | .32 |
| **3,200** | **20%, never without flags** | Their own, and half as many again | .98 | .87 | .33 |

The more that the trees believe in rings without a flag, the more close-knit honest groups outrank the five frauds. A ridge of 60, with fewer trees, had a third of the false alerts that 20 had, and 250 was no better. It is now 100.

On 40 further societies, which guided nothing, with the model before this one in brackets:

| | All | Wangiri | SIM boxes | IRSF | Subscription rings | Scam centres |
|---|--:|--:|--:|--:|--:|--:|
| Bold | .96 (.38) | 1.00 (.30) | .99 (.35) | .99 (.09) | .98 (.46) | .88 (.48) |
| Careful | .89 (.41) | 1.00 (.24) | .95 (.56) | .68 (.07) | .86 (.32) | .93 (.74) |

About a quarter of the false alarms are telemarketers, and a fifth are foreign numbers, which count as honest even when IRSF calls them. In the usual world with fields, only .43 of the rings that no field betrays are
found at that threshold. The model before found .37 there.

## The trees without fields

[The constraints](mass-callers.md) had cost recall. Figures are recall at precision 0.9 in rings with a flag, and for societies also without one. The first seeds chose the model, and the second did not.

| | Usual | Varied | Societies | Usual, new seeds | Varied | Societies |
|---|--:|--:|--:|--:|--:|--:|
| 0.1.0 | .945 | .733 | .563 / .267 | .940 | .656 | .598 / .223 |
| Constrained | .931 | .721 | .562 / .224 | .941 | .661 | .562 / .188 |
| 150 more usual worlds, busy ring members, 96 trees in the later rounds | .952 | .726 | .562 / .236 | | | |
| **And lone callers, and more weight on hidden flags** | .958 | .728 | .569 / .266 | .955 | .663 | .568 / .204 |
| The same with 64 trees in the last three rounds | .940 | .705 | .551 / .264 | | | |
| The same, where large lone callers are mostly lawful | .947 | .725 | .572 / .254 | .948 | .659 | .571 / .198 |

**On new societies it is still .03 behind 0.1.0,** and it is level or .03 behind on the five frauds with their fields removed.

Without lone callers in the data, one that rang each victim twice fell by 78 points at its 65th, and one that rang each once became an alert only at its 19th. We added them to get the behaviour that the manual states, so
the tests of that behaviour are not independent of the data. A lone caller now reaches 699, where it reached 595.

The three weakened tests are restored. They are sensitive to the model: of five candidates, three failed the one on flagged offices. With at least three, the second pass lost less than 8% near flags in the scene that ruins it,
and `train` gave no warning. It now warns from 5%.

## A team's own training

These start from a model that had learned from the faulty societies, to stand for one that meets a strange network. There are four or eight networks in each figure, so differences under .03 are noise.

| | Bold | Careful |
|---|--:|--:|
| Untrained | .88 to .91 | .68 to .70 |
| From flags, one pass | .96 | .82 |
| Two passes | .92 | .86 |
| With cases that follow handsets | .94 | .84 |
| With that and a ridge of 50 | .97 | .83 |
| **With that and a head start** (60 points here, and 48 now) | .97 | .85 |
| From another week's outcomes, on 12,000 subscribers | .96 | .92 |
| The same with a head start of 80 | .97 | .92 |

Tuned trees took doubtful fraud to 0 in an early round, so the budget of false alarms went unused. The head start keeps those in play, at the price of more alerts at 500.

Flags teach a fraud slowly if the built-in model is sure that it is honest. With a tenth of one honest trade flagged, recall of that trade went from about .05 to between .25 and .55, and in one
small network it did not move. Believing flags more made everything worse (.80 and .85 fell to .74 and .81), because the mistaken ones were learned too. So did a smaller ridge.

On the real calls of BUPT, which have no fields, average precision from a tenth of the fraud as flags was .421, .418 and .445 on three seeds. 0.1.0 reached .421, .454 and .444, and the model before this one
.420, .437 and .438. **So it is .01 behind 0.1.0.** A quarter more trees changed nothing.

## Thresholds and verdicts

`threshold` counts upward crossings between snapshots, which misses those that end before the next snapshot. Without snapshots it divides the standing alerts by the window, which is too many for lawful callers who
stay alerts for ever, and too few for scores that flap. That estimate has not been held against a live feed.

`shadow compare` judges both sides at equal false alarms, by McNemar's test. Members of one ring are found together, so the test is surer than it should be when the outcomes are a few rings.
