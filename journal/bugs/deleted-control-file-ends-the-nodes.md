# Deleting the local control log's file ended the running coordinators, though its mirror was whole

**Found by** an independent tester (a model), as a lead.

**How it showed.** The log said that it had been emptied.

**Cause.** A missing file was copied from its mirror only when the log was opened.

**Fix.** Whoever looks for the newest segment does so too, after a quarter of a second for writes that are under way.

**Test.** `a_first_file_that_is_deleted_while_in_use_comes_back_from_its_mirror`.

**Cost.** One more listing of the folder for each look at that log's end.
