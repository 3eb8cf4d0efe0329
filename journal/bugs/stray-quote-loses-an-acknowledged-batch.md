# A stray quotation mark lost the rest of an acknowledged batch

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. A batch of 1,000 calls in CSV, one of whose cells began with `"`, got 200, and 10 applied.

## Cause

The CSV library takes the rest of the body for that field. It is the last column and may be any text, so nothing objected.

## Fix

A line break in one of a call's fields refuses the batch. The other columns cannot hold one.

## Test

`awkward_values::a_stray_quotation_mark_refuses_its_batch_and_an_escape_in_json_does_not`, in `api`, fails on the earlier binary.
