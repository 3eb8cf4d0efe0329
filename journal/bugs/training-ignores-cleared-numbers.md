# Training learned nothing from cleared numbers, and took the credit for them

## How it showed

In `training_ignores_cleared_numbers` the report improved with each false alarm that was cleared, and the model did not. The script exits 0 since 7669cd4.

## Cause

A cleared number scores 0 whatever the model, so it was no example, and counted as rightly scored.

## Fix

Training and its report score the network with nobody cleared, and take the cleared for honest (`Network::standings`).

## Test

`cleared_numbers_teach_and_earn_the_model_no_credit` checks the report, and the alerts of a later week. It was seen to fail with cleared numbers left exempt.

## Cost

None.
