# Witnesses' records and old checkpoints went before a newer checkpoint was seen whole

Found by a reviewer (a model), reading for the causes of other bugs.

## How it showed

In the simulator, the store lost one object of each new checkpoint. The witnesses trimmed all the same, so acknowledged writes were left only in the log.

## Cause

Both took the control log's word that a checkpoint exists.

## Fix

Both go by a listing of the store. Collection accepts an earlier release's checkpoint, whose parts were never counted, by its first parts, or a store that was full at the upgrade would stay so.

This also takes the harm from a checkpoint's object that [a twice-swapped store](a-search-mixes-two-stores.md) has wrongly confirmed: nothing is given up for that checkpoint, and its leader saves a new base. The search itself is unchanged, since any number of looks can be fooled by as many swaps.

## Test

The scenario `full-witnesses` checks after each write that it could be rebuilt. Also `an_old_checkpoint_is_not_collected_while_every_kept_one_lacks_a_part`.

## Cost

Each coordinator lists the checkpoints once for each base, and once for each checkpoint while its disk is low. One that cannot list frees nothing.
