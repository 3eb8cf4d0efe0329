# `review --verdicts` reported flags that it had not saved

**Found by** a tester, with `review_reports_verdicts_that_it_did_not_save`. A colleague had cleared the numbers first, and rightly their marks stayed.

**Cause.** The command counted its file's rows.

**Fix.** It reads each mark afterwards, counts the verdicts that are in effect, and lists the numbers on which somebody disagrees.

**Test.** `review::verdicts_on_the_queue_become_marks_that_the_next_training_learns_from`.

**Cost.** One read for each verdict.
