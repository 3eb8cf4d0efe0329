# Training again after a review added false alerts

From the project's own records. In one scene of flagged offices, 10 false alerts became 20.

## Cause

Clearances changed the examples of every round. The features that a tree may choose among are drawn by the number of examples, and each tree builds on the last. So any change gave other trees, whose false alerts differed by more than a few clearances could teach.

## Fix

The two passes no longer see clearances, so they give the same trees before and after a review. A correction then adds 24 trees to the last round, whose leaves can only take points. No score can rise.
A review that changes flags, or the marks of a sample, still changes the passes.

On 16 societies, with a quarter of the false alerts cleared, under a candidate for the built-in model:

| | True alerts | False alerts | Societies made worse |
|---|--:|--:|--:|
| Before the review | 1,267 | 49 | |
| Clearances in both passes | 1,248 | 34 | 1 |
| **The correction** | 1,266 | 31 | 0 |

## Test

`no_clearance_raises_anybodys_score`.

The test of offices once also required under 22 false alerts of 440 before the review. That is not restored: its seed has 41, and eight seeds have from 0 to 47. Other trees had 9 on that seed, and from 9 to 58 on the eight, so choosing them would only have fitted the test.
