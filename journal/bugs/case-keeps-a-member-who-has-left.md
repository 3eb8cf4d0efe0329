# A case listed a number as kept that was no longer a suspect

Found by an independent tester (a model), comparing a case with the ring's route.

## Cause

Cases compared labels. A number that ceases to be a suspect takes its own id as its label, which the ring may have kept as its own.

## Fix

`Inquiry::labels` leaves out whoever the score says is no member. The command asks it too, through a lookup's `members_only`, in place of its SQL.

The first fix said that the one number of a new case on a non-suspect had left, as an independent tester (a model) found. A case on one number now goes by its label.

Intersecting with the ring's listed members was considered. That list stops at 1,024, and names a lone non-member when a label has no members at all.

## Test

`a_case_keeps_nobody_who_is_no_longer_a_suspect` fails on the release.
