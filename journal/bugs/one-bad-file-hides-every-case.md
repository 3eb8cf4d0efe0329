# One unreadable file hides every case

**Found by** an independent tester (a model), reading the code of cases.

**How it showed.** With one case's file cut short, `/v1/cases` got 422 and `case list` printed nothing.

**Cause.** Both loops ended at their first error.

**Fix.** Both list the rest and name the bad files, as does the console. The command still exits with 1.

**Test.** `neither_a_note_nor_a_damaged_file_hides_another_case`. On the old build it fails before it reaches this part, which the tester's script showed.

**The first fix fell short.** An independent tester (a model) found that a file without leave to read it still hid the rest, since that passed for an outage. Any failure of one file is now listed apart. Only the tester's script shows that, since the tests may run as root.
