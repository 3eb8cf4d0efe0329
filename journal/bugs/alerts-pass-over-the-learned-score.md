# Alerts watched the fraud score while reads served the learned one

## How it showed

`alerts_pass_over_the_learned_score` runs `suspicion,fraud`. At 15e7778 scores crossed the threshold with no alert and no gap. It exits 0 since 7669cd4.

## Cause

A feed's default is the first program that has a scorer, and `suspicion` had none.

## Fix

`suspicion` has a scorer. A feed whose default comes to mean another program ends there, and its client gets a gap.

## Test

`shadows::a_feed_that_names_no_program_follows_the_score_that_reads_show`. With that scorer taken out, it got an alert of `fraud` and failed.

## Cost

None.
