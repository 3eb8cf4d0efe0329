# An undo during a feed's downtime closed the wrong alerts

**Found by** two testers. The undo of an unrelated file withdrew an alert that had lapsed by itself, and that of the right file left one open that had once dipped.

**Causes.** Any last review before the undo was taken for a match until the undo. And that a number matched again was not saved.

**Fix.** Each crossing of an open alert is saved. An undo ends the history of crossings, so a feed that was away needs other proof: no stream time has passed, or the number lacks calls that the window would still have.

**Test.** `rules::proof::an_undo_in_a_feeds_downtime_closes_what_its_file_caused_and_not_what_had_lapsed`.

**Cost.** One more write for each alert, and one for each of its crossings. Neither proof is exact: see [closing on proof](../closing-on-proof.md).
