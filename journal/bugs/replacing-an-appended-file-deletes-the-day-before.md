# Replacing an appended file deleted the day before

**Found by** a tester, on real processes.

**How it showed.** Tuesday's export began with all of Monday's. Replacing it took Monday's calls too, with exit code 0.

**Cause.** A file that began with a known one became its version, whatever its name, and an undo takes all versions.

**Fix.** Only a file of the same path is a version. Any other leaves those rows out, and relies on the first file for them. It costs sending them as empty rows. Files that an earlier release has merged stay merged.

**Test.** `a_file_that_begins_with_another_goes_without_that_ones_calls`.
