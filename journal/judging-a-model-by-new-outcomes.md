# Judging a model only by outcomes that it has not seen

## The problem

`train --outcomes` and `shadow compare --outcomes` take the same kind of file, and a team often has only one. On arbitrary groups, which no model can generalise from, `train` reported a held-out recall of 0.33, and `compare` then reported 0.90 for the same model.

## Options

| Option | Why not |
|---|---|
| A warning in `compare` | The figure and the verdict would still be false |
| The digest of the outcomes' file in the model | Next week's file has this week's numbers and some more |
| Holding a share of the outcomes out of training for good | The model would be worse, for a comparison that may never be made |
| `compare --learned-from FILE` | Whoever forgets it gets the false figure, and the served model's file may be long gone |
| The numbers themselves in the model | 150,000 do not fit a control record, and the file would list fraudsters |
| **A Bloom filter of them in the model** | Chosen |

The filter has three bytes a number, up to 24 KiB. It never misses an example. It takes one other number in 100,000 for one, and more beyond 8,192 examples. Those are random, so leaving them out costs evidence and biases nothing.

The gateway leaves out the examples of both sides, and counts them neither as fraud nor as honest. The served model's matter as much: they would make every successor look worse.
Flags are examples too when a model is trained from them alone, since the cluster may not have those flags.

A model from an earlier release has no filter, and nothing can tell what it saw. To judge it anyway would keep the bug for every model that exists today. So it gets no verdict until the user vouches for the outcomes with `--held-out`. The built-in models of all releases are known by their digests.

## What it does not catch

A new member of a ring that the model learned from counts as new fraud. So does the same caller under another id. `train`'s own trial holds whole groups out, and is the stricter figure.

## Test

`no_model_is_judged_by_the_outcomes_that_it_has_learned_from` has outcomes that are all, partly and not learned, on either side, by flags, and a model that does not say.
