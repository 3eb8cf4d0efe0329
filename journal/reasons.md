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
