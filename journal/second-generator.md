# Judging the score on a second generator

A model that is judged on the generator that trained it shows only that it has learned that generator. So `benchmarks/frauds` is another, in Python, written without sight of `testing/workload`'s frauds.
The model's author neither read nor ran it, and it was not changed after its first result. Its own author had seen a list of the planned features. Both are models that worked from one description of the five frauds, so they may share blind spots.

It makes a week of one operator's records, with eight kinds of honest look-alike, junk and shared handsets, and a quarter of the people on other networks. A hundredth of the people are frauds, and a tenth of those are flagged.
Recall is that of the unflagged frauds, at one false alarm for each thousand honest callers. These are single runs, of `--seed 4101 --people 60000`, with about 110 unflagged numbers of each kind.

## Release 0.1.0, which reads no fields

| Fraud | Model | All | Wangiri | SIM box | IRSF | Subscription | Scam centre | Threshold |
|---|---|---|---|---|---|---|---|---|
| Ordinary | As shipped | 15% | 9% | 0% | 20% | 40% | 0% | 677 |
| Ordinary | From flags | 52% | 88% | 16% | 38% | 93% | 20% | 532 |
| Ordinary | From outcomes | 94% | 88% | 100% | 82% | 100% | 100% | 449 |
| Careful | As shipped | 34% | 0% | 83% | 6% | 0% | 82% | 660 |
| Careful | From flags | 74% | 77% | 98% | 48% | 50% | 100% | 291 |
| Careful | From outcomes | 81% | 83% | 100% | 58% | 69% | 99% | 409 |

Careful SIM boxes and scam centres were easier for it than ordinary ones, probably because their disguise has them call each other.

## With fields

| Fraud | Model | All | Wangiri | SIM box | IRSF | Subscription | Scam centre | Threshold |
|---|---|---|---|---|---|---|---|---|
| Ordinary | As shipped | 100% | 100% | 100% | 100% | 100% | 99% | 424 |
| Ordinary | From flags | 99% | 100% | 99% | 100% | 100% | 98% | 141 |
| Ordinary | From outcomes | 100% | 100% | 100% | 100% | 100% | 100% | 1 |
| Careful | As shipped | 83% | 93% | 98% | 56% | 71% | 98% | 414 |
| Careful | From flags | 91% | 95% | 100% | 74% | 90% | 98% | 244 |
| Careful | From outcomes | 94% | 97% | 100% | 85% | 90% | 100% | 213 |

**This generator is easy.** The release, trained on outcomes, already finds 94% and 81% of it without any field. So the gain that it shows well is that of the shipped model, and real fraud will be harder.
Careful IRSF on stolen SIMs is the weakest kind, as it looks like a migrant who rings home. The thresholds are all under 500, so a team should choose its own with `tidewater threshold`.

## Minutes to an alert

`delay.py` streamed the last two days into a real cluster, in steps of five minutes, with no flags and a threshold of 424. The medians are of the frauds that began in those days and raised an alert before the week ended.

| | Ordinary | Careful |
|---|---|---|
| Wangiri | 39 of 39, after 4 minutes | 29 of 33, after 140 minutes |
| SIM box | 73 of 73, after 17 minutes | 104 of 106, after 713 minutes |
| IRSF | 57 of 57, after 47 minutes | 26 of 60, after 1535 minutes |
| Subscription | 19 of 19, after 52 minutes | 15 of 19, after 128 minutes |
| Scam centre | 52 of 52, after 82 minutes | 17 of 17, after 656 minutes |
