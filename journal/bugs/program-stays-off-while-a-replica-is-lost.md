# A program could not be switched on while a replica was lost

Found by an independent tester (a model), reading the code of switches.

## How it showed

`tidewater program on` was accepted, and 100 s later the score still got 409, though the other replica was sound.

## Cause

The last replica had to try the program as a shadow. It cannot if it is lost, or if it is the only one left.

## Fix

Once such a trial has been stuck for 10 s, the active coordinator gives it to a replica that is at work. If only one is, a new record, `ServeUntried`, has it serve the program at once. The record of the order keeps its meaning.

At first that also followed the loss of a running shadow, and a second tester showed a program killing both replicas in turn. A shadow that has taken the program up is now waited for.

## Test

The simulator's `switch-without-a-replica`, which loses any replicas but one.

## Cost

The survivor pauses for one recovery, as a lone replica does. One new control record.
