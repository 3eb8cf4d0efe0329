# `verify` took a program's convergence for a change of programs

Found by an independent tester (a model), in random runs of programs with limits.

## How it showed

A sound cluster failed `verify` with "the cluster's programs changed meanwhile".

## Cause

It compared two statuses' programs whole, with whether each had converged in that superstep.

## Fix

That field is left out of the comparison.

## Test

Only the tester's script. The project has no test of its own for this yet.

## Cost

None.
