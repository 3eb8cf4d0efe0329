# Exports left out the clearance and the activity of a number without edges

**Found by** the check of clients' records, whose judge was then changed to agree. A developer (a model) took it up again while going through the limits that the manual had gained.

**How it showed.** `tidewater clear` saved a mark for a number whose calls had left the window, and `export cleared` did not list it. Whoever carried the marks to another cluster lost it. `verify` could not check such a mark or activity either.

**Cause.** Both exports asked whether the number was a vertex. The cluster keeps both for one that is not.

**Fix.** They list whatever the owner keeps, and so does the reference.

**The fix caused a new bug,** which an independent tester (a model) found by training on the new export. `train --sample` drew its marks from all that it was given, so 5,000 old clearances left it one flag of 18. Flags without calls had always done the same.
It now draws among the marked numbers that have calls, while it reads those.

**Tests.** `exports_have_the_clearance_and_the_activity_of_a_number_that_has_no_edge_left` and `marks_of_numbers_without_calls_change_nothing_about_the_subjects`. Both failed before their fixes.
