# The ageing test failed on seed 100

## How it showed

At `15e7778` the nodes' mean memory rose from 1,745,823 bytes in the second month to 1,815,589 in the last, which is 4.0% against a limit of 3%.

## Cause

Nothing grew: the second month was too small. That seed was run again at that commit, with its trace. A worker that the test had crashed again and again was left out from 92 s to 152 s, and the second month
ran from 141 s to 235 s. A worker at work holds about 480 kB of fixed buffers, and 11 s of 94 without them is 3.2%. Months 7 to 12 lay between 1,815,589 and 1,841,942, with no slope.

## Fix

The test was wrong to compare months with different workers, and [already waits for every worker](../time.md#seed-100) before the months that it compares. Its limits, traffic and seed are unchanged. Someone who did not write that
change has now checked it against the trace above.

Which structures take the bounded step of about 170 blocks at the first recoveries is still not known.

## Test

Seed 100 and seeds 1 to 11 pass. From the second month to the last, their memory changed by between 0.0% and 1.4%.

## Cost

None.
