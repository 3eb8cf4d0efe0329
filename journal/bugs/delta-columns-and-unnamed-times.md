# A Delta table's renamed columns were misread, and a frame's calls were dated now

**Found by** the scripts `delta_renamed_columns_are_misread`, in which every call was applied backwards, and `frame_with_other_time_column_is_dated_now`, in which calls of a month ago counted as the last hour's.

**Cause.** Of a Delta log, only the files that it adds and removes were read. And the Python client looked for times under another name only in a frame's index.

**Fix.** A table is refused, with the column's name, if column mapping has renamed or dropped one, or if it needs a reader feature that is not known. That holds for a file of it that is named by itself too. Following the mapping would need each file's reader to know its table, for what an export also gives.
A frame or an Arrow table without `time` is refused if another column holds times, by its type, its values, or its name and digits.

**Tests.** `a_delta_table_whose_log_gives_its_files_another_meaning_is_refused`, and Python's `test_times_under_another_name_are_never_passed_over`.

**Cost.** A table that has had column mapping from the start could be imported by its files' own names for its columns, and must now be exported. A frame whose calls are meant to be dated now must drop its other times.
