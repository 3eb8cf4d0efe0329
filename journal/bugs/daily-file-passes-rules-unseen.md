# A daily file passed rules on `recent` without a warning

**Found by** a tester's script on real processes: most of 24 bursts got no alert, and nothing said so.

**Cause.** An acknowledgement counts the calls that are too late for their own batch, but one superstep can apply many hours of batches.

**Fix.** If the cluster runs `recent` and has rules, `import` warns of every call that ended over an hour before its last one. An acknowledgement cannot count by the superstep, which comes later.

**Test.** `call_fields::an_import_of_several_hours_warns_of_the_calls_that_a_rule_may_not_see`.

**Cost.** One more pass over such a file. The count is an upper bound.

**Left.** The bursts still get no alert, and a feed or a program that catches up over hours gets no such warning.
