# Calls under a second header were imported backwards

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. Two exports with their columns in different orders were joined, and `--rejects` set only the header aside.

## Cause

Only a header that was the same byte for byte was known for one.

## Fix

A bad row that names the caller and the callee is a header. It is passed over if every field is in its place, and otherwise refuses the file. Following it would have made the decoding of each block wait for all before it.

## Test

`exports::a_second_header_is_passed_over_only_if_it_has_the_same_columns`, in `tidewater-records`.
