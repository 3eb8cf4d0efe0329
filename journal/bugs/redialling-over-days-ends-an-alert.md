# With fields, redialling at other hours cost a mass caller its alert

Found by an independent tester (a model), sweeping kinds of caller. All of twenty callers lost points over five days, and one its alert. Texts to 40 victims fell from 493 to 196.

## Cause

The features of time had no constraint, and honest people call on more days and at more hours than fraud does.

## Fix

In every tree that may see fields, the counts of days and hours can only give points. The shares and rates of time, which a further call moves either way, may not be asked about. A new stranger's constraint binds every leaf of those trees, and not only a mass caller's.
That holds for `train` too, which therefore no longer learns an operator's hours in UTC. The built-in trees for fields are trained again, with lone callers that spread their calls, and with short bursts: without those, 16 texts were no alert.
The trees without fields are unchanged. Stored models keep their results, and a running cluster keeps its model.

Recall is at one false alarm in a thousand, as a mean over 200 societies and 24 worlds from seed 200. Lapses are of about 460 alerts that began to ring up to 64 strangers. Each row is one training. The last was judged without the lone callers.

| Constraint | Societies | Worlds | Precision of alerts | Lapses |
|---|--:|--:|--:|--:|
| Before | .799 | .563 | .847 | 36 |
| Strangers and contacts' levels for everyone, time for mass callers; a quarter of the data | .764 | .488 | .817 | 14 |
| Strangers, levels, redialling and time for everyone; a quarter | .758 | .466 | .802 | 4 |
| **Strangers and time for everyone** | .778 | .476 | .826 | 7 |

Examples alone were not tried, since they promise nothing for other callers or for a team's own training. Nor was time without the wider constraint on strangers, which may cost less.

## Cost

On the second generator, which chose nothing, recall as shipped fell from 100% to 98% of ordinary fraud, and **from 82% to 74% of careful fraud.** Careful IRSF fell from 58% to 32%.
Trained from flags, careful fraud fell from 92% to 86%, and from outcomes from 95% to 93%.

## Test

`a_caller_of_any_kind_loses_no_point_by_ringing_old_or_new_victims_over_days`, and `no_round_of_the_built_in_model_takes_points_for_more_of_the_same_calls_at_any_hour`.

## What is left

Calls of another kind or length move the shares and means that tell the frauds apart, and can cost points.
