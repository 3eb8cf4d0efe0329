# A replacement that was run again deleted a newer file

**Found by** a tester, on real processes.

**How it showed.** The next day's export had the replaced file's name, and the repeat undid it.

**Cause.** The name was looked up anew, and nothing tied the new file to the one that it had replaced.

**Fix.** The two change places at one position, by which a repeat is known. If the command brings new rows, or an earlier release made the replacement, a later namesake must be named by its source.

**Test.** `a_replacement_that_is_run_again_spares_a_later_file_of_the_name`.
