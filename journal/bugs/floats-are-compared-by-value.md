# Floats in a program gave wrong results, or stopped all supersteps

**Found by** an independent tester (a model), writing programs of its own.

**How it showed.** A value that went from 0.0 to -0.0 left its neighbours' results stale. One that stayed NaN never converged. And a program that read its activity in `start` was switched off.

**Cause.** Changes were found by the program's `PartialEq`. `start` was given a vertex without an activity.

**Fix.** The engine and the plain run compare bytes. `start` reads activities, and is called again when one changes.

**Test.** `crates/engine/testkit/tests/floats.rs`, and `a_starting_value_follows_its_activity`. The tester's scripts showed the failures.

**Cost.** One more call of `start` for a caller whose activity changes while its edges look the same.
