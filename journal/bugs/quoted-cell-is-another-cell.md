# A name with quotation marks was another cell in CSV

**Found by** a tester's script. A caller who used only `Mall "Europa"` had two cells.

**Cause.** A quoted field was hashed with its marks still doubled or escaped.

**Fix.** Handsets and cells are unescaped first. A record's id is not, since indexes keep its hash and its calls would count twice.

**Test.** `a_name_with_quotation_marks_is_the_same_however_csv_escapes_them`.

**Cost.** Such a cell from CSV has another key than before, so it counts as two until the earlier calls leave the window.
