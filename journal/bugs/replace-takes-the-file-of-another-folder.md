# A replacement took the file of another folder

**Found by** a tester, on real processes.

**How it showed.** `--replaces north/cdr.csv` deleted `south/cdr.csv`. Reading the code showed that names which differed only after 100 bytes were confused too.

**Cause.** The command dropped the folder, and the cluster cut names short.

**Fix.** A path must be the one that the file was imported from, in the command, HTTP and Python, and a long name ends in a hash. A file that has been moved must be named without its folder, or by its source.

**Test.** `a_name_never_stands_for_a_file_of_another_folder_or_with_another_end`.
