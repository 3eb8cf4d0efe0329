# A phone number with an escape was refused

## How it showed

An independent tester (a model) found it, reading the code of the clients and connectors. `"\u002B447400123456"`, as .NET writes a plus, got 422.

## Cause

The quotation marks were stripped, and the string was not decoded.

## Fix

It is decoded, as a call's fields are.

## Test

`awkward_values::a_stray_quotation_mark_refuses_its_batch_and_an_escape_in_json_does_not`, in `api`, fails on the earlier binary.
