# A Parquet copy with UUIDs counted twice

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. One table went in as CSV and as Parquet with `--id`, and 100 calls counted as 200.

## Cause

Parquet's UUID was hashed as its 16 bytes. `007`, `7.0` and a UUID in capitals were other ids than their plain forms too.

## Fix

Each is read as its plainest form. That alone would have made a new export miss the ids of one that an earlier release imported, so such a row is also looked up under the id that it had then.

## Test

`whole_imports::an_id_is_the_same_however_a_format_writes_it`, in `api`, fails on the earlier binary.

## Cost

Ids in those forms are sorted twice.
