# A model on a cluster, and reasons for its scores

## Where the model lives

Every worker must have the same model, a gateway needs it to explain a score, `verify` needs it to check one, and a backup must carry it.

| Option | For | Against |
|---|---|---|
| A file beside each worker | Nothing to build | Workers can disagree, and nothing would notice. |
| An object in the store, named by its digest | Small control records | A recovery, an explanation and a backup would each need one more object, which must be stored before the claim and collected after it. |
| **Inside the program's settings, compressed** | It travels with the epoch, so everyone who has the epoch has it. Two settings are the same definition exactly if they are equal. | Each claim carries it. |

The first built-in model was 27 KB as text. A compressed model may have 128 KiB, so that a snapshot of ten replicas fits in one record of the log.

Defaults are written out when the coordinator reads its settings, the built-in model included. Otherwise a release with a new built-in model would run a new definition
under equal settings, and two replicas would disagree during a rolling upgrade without either being a shadow.

## Reasons

`fraud` explains a score by walking three contacts outwards from a flag and working the rounds out again. That does not carry over. `suspicion` has no cheap rule for where to
stop, so after five rounds the walk would cover much of a town, and would need every triangle in it.

| Option | Cost | Outcome |
|---|---|---|
| Pin every round's values with the superstep | The columns of values would have to be copied on write, for every superstep | Not built. |
| Publish the level that went into the last round | One byte a subscriber, which is 0 and never changes for most | **Chosen.** The first round needs no levels, so two rounds can be worked out exactly, and the last one checks the explanation against the score. |

The last round alone was not enough: it leans on the subscriber's own level, and "it was already suspect" is no reason. So that feature is left out, and the first round, which sees
only the shape of the calls and the flags, is added. The price is that the reasons' points order them and do not add up to the score.

Contacts are named by what the sentence is about, such as the flagged ones with most calls. Leaving each contact out in turn would be more principled, but the trees' counts saturate, so a
member of a large ring would find that no one contact matters.

Only suspects are gathered into groups for the ring list. `fraud` gathers everyone, which costs it about 4 bytes an edge.

## Making it the default

The rule was fixed beforehand: `suspicion` becomes the default only if, as shipped, it finds more of the flagged rings than `fraud` on generators that it has not seen. It did on all four
([training](training.md)): .88, .57, .64 and .21 against .68, .24, .20 and .08. `tidewater bench` and the scripts under `benchmarks/` still run `fraud` unless they are told otherwise, so that
their figures can be compared with earlier ones, and because a sample of `suspicion` cannot be checked without most of the graph around it.

## Sentences that can be counted

"It rang N of its M contacts without being rung back" was false for 216 of 233 top suspects. It reported the feature `cold_out`, which leaves out whoever was rung three times. The cause was general: sentences were written from the
score's view of the contacts. They are now written from the contacts themselves, and say so wherever the score leaves some out. A test parses every kind of sentence of both scores, counts its figures in the calls that it
wrote, and fails if a kind never came up. Going through them found more:

| Said | Wrong because |
|---|---|
| "It shares from 2 to 2 contacts", or from 2 when the least was 7 | The lower end was the feature's threshold |
| "who form a close group" | Nothing checked that |
| Points for "doubts about 0 of its 200 contacts" | The feature `unsuspected` was under that theme because of its name. `unknit` and `unclosed` were under cold calls likewise |
| `fraud`: "too far from any flag to be at risk" | It was said of hubs and busy numbers with flagged contacts that are not live |
| A ring of 7 had 8 members, in its evidence too | A suspect of an early round had passed on its id as the label, and ended at 235. That was 1 ring of 14 in the first network tried |
| `train --sample`: "it keeps 383 alerts", of 515 | Weights stand for the share of the flags that was drawn. Dividing by that share gave 1,200, since one drawn flag brings its whole ring. So a sample's report now gives shares only |

The points added up for none of 295 suspects, and a flagged number without calls showed +335 under a score of 0.

| Option | Verdict |
|---|---|
| Scale the themes to the score | Not built. Themes of both signs can sum to nearly 0, and a score of 0 would leave no points at all |
| A new field for the remainder | Every client would have to learn of it |
| **A last reason with the remainder and its cause** | Chosen. It was between -166 and +200 for nine suspects of a varied network, beside leading themes of 150 to 514 |

Times are rounded down by up to a step of the window. Keeping exact ones would widen every edge, so answers state the bound.

`/v1/subscribers/{id}` gave marks as 0 and 1, and the inquiries as booleans. Both released clients read the booleans, neither reads the integers, and no document showed them, so that answer changed, and `raw=true` keeps them.
A clearance without calls is known only to its owner. The inquiries ask every worker for it. The plain read does not, since it takes no pin and must go on through a recovery.
