# A program's column could hide a field of its alerts

**Found by** a model, reading the code.

**Cause.** A feed's records have `time`, `rule` and `catch_up` beside a program's columns, and answers have `scored`. The list of names that a column cannot have lacked those four, so a record could have one key twice, and its reader would keep one of the two values.

**Fix.** The list has them.

**Test.** `a_column_may_not_hide_another_or_spoil_the_header_of_an_export`.

**Cost.** A program with such a column must rename it. No built-in one has any.
