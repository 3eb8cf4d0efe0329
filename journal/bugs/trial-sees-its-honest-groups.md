# The report of `train` showed a skill that the model did not have

## How it showed

In `held_out_report_sees_honest_groups` a coin chooses which groups are fraud, and the report gave a precision of 1.00. The script exits 0 since 7669cd4.

## Cause

Rings were held out whole, but honest subscribers one by one, so the model knew most of each honest group on which it was judged.

## Fix

The trial holds out blocks that are joined along the closest contacts (`suspicion/src/training/blocks.rs`).

## Test

`the_report_shows_chance_when_a_coin_chooses_the_fraud` requires a mean precision under 0.7. It was seen to fail with honest subscribers held out one by one.

## Cost

An honest group that is larger than a block, which is a 64th of the network and at most 2,048, is still divided.
