# Commands answered for another subscriber

## How it showed

An independent tester (a model) found it, reading the clients' code. In `US`, `mark` of +20 2555 0111 printed the flag of +1 202 555 0111.

## Cause

Both clients put an id's bare digits in the path, and a gateway reads those as national if the graph lacks that id.

## Fix

They send `id:N`.

## Test

`an_id_without_calls_is_never_read_again_as_a_national_number`, and its like in Python.

## Cost

A program that passed national digits as an id must convert them with `number`.
