# Repeating an import with `--anyway` doubled the file

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. One row was too far ahead of the clock the first time and not the second, and 100 rows counted as 200.

## Cause

A file is known by its good rows, which also depend on the clock, the columns that are read and the file's convention. `--anyway` skipped every other check.

## Fix

Whatever changed the good rows, `--anyway` is refused for a file that begins with a known file's first line and has all of its sampled lines, read alike or now bad. Refusing every file with those lines was rejected, since a short file may rightly be part of another. So a file whose very first row was corrected still passes, unless release 0.1.0 imported it.

## Test

`whole_imports::the_same_lines_with_other_good_rows_do_not_count_again_even_with_anyway`, in `api`, fails on the earlier binary.
