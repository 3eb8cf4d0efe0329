# `hours_of_day` was not scaled as the definition said

Found by an independent tester (a model), who wrote the score again from its definition.

## Cause

The definition said that every feature of fields but the shares is scaled from 16 up. Neither the program nor the reference scales this one.

## Fix

The definition is corrected. Every stored model of version 4 was trained on the unscaled value, so changing the program would change their results.

## Test

`hours_of_day_is_the_one_count_that_is_not_scaled` holds the program to the corrected text. It passes on the release too, since no code changed.
