# A field that a record had twice was read by guessing

## How it showed

The audit gave `import --dry-run` the line `{"src":1,"src":3,"dst":2,"time":1700000000}`. It exited 0 and showed the caller 3, though the same in CSV was refused.
The header `src,dst,SRC,time` was taken too, though columns are found in either case.

## Cause

A JSON record was parsed into a map, which keeps the last of two members with one name. Among columns, one that matched exactly was preferred to one in another case,
even if the name was only the default.

## Fix

`crates/tools/records/src/json.rs` keeps every member. A record is flawed if a field that is read comes twice, if an object on the way to it does, or if it has both a member `from.number` and a nested one.
Fields that are not read may repeat, as columns may. Two columns that differ only in case are refused if their name is read, and the message says to rename one.
`import`, `feed calls`, `run` and `train` share this reader.

The gateway reads bodies into structs, which already refused a repeated field. Its one map, the `files` of `POST /v1/imports/files`, now does so too.

## Test

`a_field_that_a_record_has_twice_is_not_guessed` and `columns_that_differ_only_in_case_are_refused_until_one_is_renamed` in `crates/tools/records`, and `no_body_with_a_field_twice_is_taken` in
`crates/serve/gateway`. Each failed without its fix.

## Cost

Such records are now bad rows, or dead letters, even if both values are the same. `--src SRC` no longer chooses between `src` and `SRC`. A dry run of 500,000 lines of JSON took 0.6 to 0.7 s of CPU, before and after.
