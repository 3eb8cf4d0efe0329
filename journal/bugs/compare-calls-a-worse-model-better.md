# `shadow compare --outcomes` called a worse model better

Found by an independent tester (a model), reading the comparison. The second cause is from the project's own records, and another tester saw the third once.

## Causes

1. Each side's first `score` was judged. With `fraud,suspicion` served, a new model was held against `fraud`, and nothing said so.
2. The test took a ring's members for independent, so one ring of twelve settled the matter.
3. It took thresholds from a sample for exact.

## Fix

1. The program that the trial changes is held against the served one of its name. The answer names both.
2. The outcomes are joined into rings by repeated calls, common contacts and shared handsets. Each ring's lead is one observation, as in McNemar's test for clustered pairs. Either side's communities would have been cheaper,
   but a score that misses a ring also leaves its members apart.
3. With a sample, the lead must hold with each threshold moved two standard errors against it.

A comparison with outcomes now reads their contacts and activities too, and says "neither" more often.

## Test

Each cause has a unit test in `crates/serve/gateway/src/reads/verdict.rs`. `outcomes_say_whether_the_shadow_or_the_served_score_is_better` had required a verdict from one ring. It now requires none from one, and one from six.
