# A program that was off silenced the rules of later ones

**Found by** an independent tester (a model), on real processes.

With `--programs fraud,cdlp,degrees` and `cdlp` switched off, the feed of the rule `degree >= 3` ended with 409 at every start. Programs switch off by themselves when they panic, so one failure could stop every alert.

**Cause.** A bare name means the first program that has such a column. A layout has no columns for a program that is off, so the planner refused every bare name that it had not found before reaching one.

**Fix.** The gateway already described such programs, to choose the default one for rings and screenings. The planner now asks the same `DefaultProgram`, and passes over a program that is known to lack the column. One that cannot be described still refuses.

**The option that lost.** A rule could be resolved to its programs when it is stored. That changes the control log, and would not have helped queries.

**Tests.** `test_a_rule_goes_on_while_an_earlier_program_that_lacks_its_columns_is_off`, and the planner's test of bare names.
