# A case's note controls the terminal of whoever lists the cases

**Found by** an independent tester (a model), trying the guards.

**How it showed.** `tidewater case list` printed a note's escape sequences, which erased other cases' lines.

**Cause.** Commands printed other people's text as it was.

**Fix.** All that commands print for people or as JSON, errors included, now goes through one function that spells out control characters as JSON does. Refusing such notes was not enough: stored notes, files' rows and topics' records are printed too. Notes are stored as they were given. Exports are data, and stay raw.

**Test.** `neither_a_note_nor_a_damaged_file_hides_another_case`, seen to fail on the old build.

**The first fix fell short.** An independent tester (a model) found that a command's last error, which has its own way to the terminal, still printed a file's header raw. It no longer does.
