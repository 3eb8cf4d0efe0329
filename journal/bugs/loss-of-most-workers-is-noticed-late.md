# With three of four workers frozen, a new epoch took 22 s

## How it showed

The documents say 2 s. That was seen at 15e7778, with no script. The same scene takes 2.0 s since 7669cd4.

## Cause

A coordinator that heard under half of the workers always waited ten failure timeouts, in case it was the one that was cut off.

## Fix

It goes on at once if supersteps have stopped and the standby hears no more workers than it does (`Membership::is_loss_certain`).

## Test

`the_loss_of_most_workers_is_noticed_as_soon_as_the_loss_of_one` allows two failure timeouts in the simulator. It was seen to fail with the long wait put back.

## Cost

It still waits if the standby does not agree, or another replica serves.
