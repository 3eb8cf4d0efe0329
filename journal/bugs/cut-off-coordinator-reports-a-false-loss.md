# A coordinator that reached only a deposed broker halted a sound cluster

## How it showed

An independent tester (a model) found it, reading the code of the logs and witnesses. When the cut ended, the cluster halted on a write that was not lost. If the log had been trimmed past it meanwhile, the halt stayed.

## Cause

After ten short answers the witness proposed its report, which waited through the whole cut. It did not look again, and only reading the record could end the halt.

## Fix

A witness that has only seen the log end early first catches up with the control log, and then looks again. If the log now reaches the record, it compares the two afresh. A halt on a trimmed record ends if a sound witness remembers reading that very record.

One that reaches the control log, but of the update log only a deposed broker, can still report a write that no superstep has taken. Such a write is not trimmed, so the other witnesses end that halt.

## What was weighed

Letting a majority overrule the report would be unsafe: one returning witness must be able to halt a majority that has gone back.

## Test

`follower::cut_off_tests::a_write_that_only_a_deposed_broker_lacked_halts_nothing_and_one_that_is_lost_does`

## Cost

One more control record before a true loss is reported.
